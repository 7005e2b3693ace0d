"""Writes a model from a seed: frame.txt, with random functions from the forms of grammar.py."""

import random
import re
import textwrap
from collections import Counter
from pathlib import Path

from python_models import grammar

KINDS = 6
NESTING = re.compile(r"\$(BODY|LOOP|EXIT)")


class Dealer:
    """Deals one of the forms that it has dealt least, so that a few models have them all."""

    def __init__(self, seed, left_out="$^"):
        self.dice, self.dealt, self.left_out = random.Random(seed), Counter(), re.compile(left_out)

    def deal(self, forms, may_leave):
        allowed = [form for form in forms if may_leave or not form.startswith("!")]
        allowed = [form for form in allowed if not self.left_out.search(form)]
        form = min(self.dice.sample(allowed, len(allowed)), key=self.dealt.__getitem__)
        self.dealt[form] += 1
        return form.removeprefix("!")


class Function:
    def __init__(self, dealer, leaves, result, leaves_lanes):
        """`leaves_lanes` is the depth of nesting from which it may use forms that lanes cannot do."""
        self.dealer, self.leaves, self.result, self.leaves_lanes = dealer, leaves, result, leaves_lanes
        self.is_rule, self.loops = result == "return", 0

    def filled(self, form, levels, depth):
        def expression(hole):
            dice, may_leave = self.dealer.dice, depth >= self.leaves_lanes
            if levels and dice.random() < 0.6:
                return self.filled(
                    self.dealer.deal(grammar.EXPRESSIONS[hole[1]], may_leave), levels - 1, depth
                )
            if dice.random() < 0.4:
                return dice.choice(grammar.COMMON[hole[1]])
            return self.dealer.deal(self.leaves[hole[1]], may_leave)

        return re.sub(r"\$([IRSBV])\b", expression, form)

    def statements(self, count, depth, in_loop):
        lines = []
        for _ in range(count):
            forms = grammar.STATEMENTS + grammar.RULE_STATEMENTS * self.is_rule
            forms = [form for form in forms if depth < 2 or not re.search(r"\$(BODY|LOOP)", form)]
            branches = [
                form for form in forms if form.startswith("if $B") and re.search(r"\$(BODY|EXIT)", form)
            ]
            form = self.dealer.deal(
                branches if self.dealer.dice.random() < 0.2 else forms, depth >= self.leaves_lanes
            )
            self.loops += 1
            for line in form.replace("$N", str(self.loops)).split("\n"):
                indent, hole = line[: -len(line.lstrip())], line.strip()
                if hole in ("$BODY", "$LOOP"):
                    inner = self.statements(
                        self.dealer.dice.randint(1, 3), depth + 1, in_loop or hole == "$LOOP"
                    )
                    lines += [indent + each for each in inner]
                else:
                    exit = self.dealer.dice.choice([self.result, *["break", "continue"] * 2 * in_loop])
                    lines.append(self.filled(line.replace("$EXIT", exit), 2, depth))
            lines += ["self.trace(i, r, s, b, v)"] * self.is_rule
        return lines

    def sweep(self, half):
        """Half of the forms that nest nothing, where every agent comes to them, with operands that vary."""

        def leaf(hole):
            return self.dealer.dice.choice(grammar.ALWAYS_VARYING[hole[1]])

        simple = [form for form in grammar.STATEMENTS + grammar.RULE_STATEMENTS if not NESTING.search(form)]
        uses = [(form, "$\nself.trace(i, r, s, b, v)") for form in simple]
        uses += [
            (form, grammar.TRACES[hole]) for hole, forms in grammar.EXPRESSIONS.items() for form in forms
        ]
        return [
            use.replace("$", re.sub(r"\$([IRSBV])\b", leaf, form.removeprefix("!")))
            for form, use in uses[half::2]
            if form.startswith("!") == (self.leaves_lanes == 0)
        ]

    def text(self, head, count, last, before=()):
        starts = [[x for x in self.leaves[hole] if not re.search(r"^!|\b[irsbv]\b", x)] for hole in "IRSBV"]
        first = f"i, r, s, b, v = {', '.join(map(self.dealer.dice.choice, starts))}"
        lines = [first, *before, *self.statements(count, 0, False), self.filled(last, 1, 0)]
        return f"    def {head}:\n" + textwrap.indent("\n".join(lines), " " * 8) + "\n\n"


def tissue_text(seed):
    """tissue.txt has the substances, equations, data and libraries, with a random expression in each hole."""
    dealer = Dealer(seed, left_out=r"2\*\*6[34]|0x\w{16}|\$B - \$B")  # these cannot meet NumPy's constants
    function = Function(dealer, {hole: [hole.lower()] for hole in "IRSBV"}, "", 9)
    head = Path(__file__).with_name("frame.txt").read_text().partition("class Call(")[0]
    return head + function.filled(Path(__file__).with_name("tissue.txt").read_text(), 2, 0)


def model_text(seed):
    dealer, kinds, methods = Dealer(seed), "", ""
    everything = "r + float(s) + i + b + v.x"
    for number in range(KINDS):
        leaves_lanes = (0, 1, 9)[number % 3]  # anywhere, only in a branch, or nowhere
        kinds += f"\nclass Kind{number}(Subject):\n    is_single = {number % 2 == 1}\n\n"
        blend = Function(dealer, grammar.IN_RULE, "return $R", leaves_lanes)
        kinds += blend.text("blend(self, x, n)", 1, f"return {everything} + x * n")
        rule = Function(dealer, grammar.IN_RULE, "return", leaves_lanes)
        last = "self.real = tame(self.blend(self.sum(self.model.total).number, 2))"
        kinds += rule.text("step(self)", 8, last, rule.sweep(seed % 2) if number in (0, 2) else ())
        term = Function(dealer, grammar.IN_TERM, "return sin($R)", leaves_lanes and 9)
        nested_exit = ["if me.flag:\n    if other.real > 0:\n        return sin(r)\n    r += 1"]
        methods += term.text(f"term{number}(self, me, other)", 2, f"return sin({everything})", nested_exit)
    methods += Function(dealer, grammar.OF_MODEL, "return sin($R)", 0).text(
        "derive(self)", 4, f"return sin({everything})"
    )
    methods += Function(dealer, grammar.IN_PLOT, "return sin($R)", 0).text(
        "draw(self, plot)", 3, f"return sin({everything})"
    )
    parts = {
        "KINDS": kinds,
        "METHODS": methods,
        "NAMES": ", ".join(f"Kind{number}" for number in range(KINDS)),
        "TERMS": ", ".join(f"self.term{number}" for number in range(KINDS)),
    }
    return re.sub(r"\$(\w+)", lambda hole: parts[hole[1]], Path(__file__).with_name("frame.txt").read_text())
