"""The rule of one kind. Each method of Rule writes a few statements that use one part of the API."""

import math

from .dice import block
from .records import Value

DRAWS = {
    "double": ["uniform()", "uniform(-1, 1)", "normal()", "normal(1, 0.1)", "exponential(2)"],
    "uint64_t": ["pick(7)", "random_bits()"],
    "bool": ["chance(0.4)", "every(3)", "every_staggered(3)"],
}
DIRECTIONS = ["random_direction()", "random_heading()", "jitter(1)"]


class Rule:
    def __init__(self, model, kind):
        self.model, self.dice, self.kind = model, model.dice, kind
        self.own = list(kind.values("self->"))

    def lines(self):
        model, dice = self.model, self.dice
        given = [Value("self.position()[#]", "double", (3,)), Value("self.id()", "halo::Id")]
        scope = model.scope.inner(
            [
                *self.own,
                *given,
                Value(dice.one_of("(self.step() & self.step_for_pacing())", "self.seed()"), "uint64_t"),
            ]
        )
        # Most of what the model declares is used, and some of it only under a condition.
        uses = [(self.read_sum, one) for one in model.pair_sums] + [
            (self.exchange, one) for one in model.signals
        ]
        uses += [(use, one) for one in model.messages for use in (self.send, self.read_letters)]
        uses += [(self.observe, one) for one in model.observables]
        uses = [use for use in uses if dice.chance(0.8)]
        choices = (
            [self.compute] * 3
            + [self.ask] * 3
            + [self.draw, self.loop, self.follow, self.react, self.birth, self.death]
        )
        uses += dice.several(
            lambda _: (dice.choice(choices),), *(count // len(model.kinds) + 1 for count in (4, 9))
        )
        dice.shuffle(uses)

        lines = ["Hash hash{self->hash};" if self.kind.reserved else "Hash hash;"]
        for use, *arguments in uses:
            if dice.chance(0.2):
                lines += block(f"if ({scope.of('bool')})", use(scope.inner(), *arguments))
            else:
                lines += use(scope, *arguments)
        for signal in model.signals:
            if signal.metered and self.kind.reserved:
                lines.append(f"hash.add({self.rates(scope, signal, f', self->{signal.name}_meter')});")
        lines += [scope.assignment(value) for value in dice.sample(self.own, min(len(self.own), 3))]
        lines += self.move(scope)
        return [
            *lines,
            "self->hash = hash.bits;" if self.kind.reserved else "if (hash.bits % 50 == 0) self.die();",
        ]

    def keep(self, scope, type, text):
        """Hashes a value, and lets later code use it."""
        return [scope.declare(type, text), f"hash.add({scope.values[-1].path});"]

    def keep_vector(self, scope, text):
        name = scope.new_name()
        scope.values.append(Value(f"{name}[#]", "double", (3,)))
        return [f"const halo::Vec3 {name} = {text};", f"hash.add({name});"]

    def compute(self, scope):
        lines = [*scope.computation(), f"hash.add({scope.values[-1].path});"]
        return lines + [f"hash.add({scope.any(depth)});" for depth in (1, 1, 2, 3)]

    def draw(self, scope):
        if self.dice.chance(0.3):
            return self.keep_vector(scope, f"self.{self.dice.choice(DIRECTIONS)}")
        type = self.dice.one_of("double", *DRAWS)
        return self.keep(scope, type, f"self.{self.dice.choice(DRAWS[type])}")

    def neighbours(self, scope):
        """A list of neighbours, and the scope in which one of them is called `other`."""
        kind = self.dice.choice(self.model.kinds)
        varying = f"{self.model.space.radius} * fraction({scope.tamed(1)})"
        reach = self.dice.one_of("", "", "", self.model.space.range(), varying)
        return f"self.neighbours<{kind.name}>({reach})", self.beside(scope, kind)

    def beside(self, scope, kind):
        place = Value(f"other.{self.dice.one_of('offset', 'offset', 'position')}()[#]", "double", (3,))
        given = [place, Value("other.distance()", "double"), Value("other.id()", "halo::Id")]
        return scope.inner([*kind.values("other->", only_visible=True), *given])

    def loop(self, scope):
        neighbours, inner = self.neighbours(scope)
        total = scope.new_name()
        body = [*inner.computation(), f"{total} += {inner.tamed()};", f"hash.add({inner.any(1)});"]
        if self.dice.chance(0.2):
            body.append(f"if ({inner.of('bool')}) break;")
        lines = [f"double {total} = 0;", *block(f"for (const auto other : {neighbours})", body)]
        return lines + self.keep(scope, "double", total)

    def ask(self, scope):
        dice = self.dice
        neighbours, inner = self.neighbours(scope)

        def function(text):
            # A function with an effect must be called in order of id.
            effects = ["hash.add(other.id()); ", "hash.add(self.uniform()); "]
            effect = dice.choice(effects) if dice.chance(0.2) else ""
            return f"[&]([[maybe_unused]] auto other) {{ {effect}return {text}; }}"

        test = function(inner.of("bool"))
        key = function(dice.one_of(inner.tamed(), f"tame({inner.of('float', 1)})", inner.of("int", 1)))
        question = dice.one_of("size", "test", "choice", "choice", "sum", "sum", "vector sum", "index")
        if question == "size":
            return self.keep(scope, "uint64_t", f"{neighbours}.{dice.one_of('size', 'empty')}()")
        if question == "test":
            return self.keep(scope, "uint64_t", f"{neighbours}.{dice.one_of('any', 'count')}({test})")
        if question == "sum":
            term = dice.one_of(
                inner.any(), inner.tamed(), f"{inner.tamed()} * halo::exp2({inner.of('int', 1)} % 90)"
            )
            return [f"hash.add({neighbours}.sum({function(term)}));"]
        if question == "vector sum":
            term = dice.one_of("other.offset()", "halo::narrow(other.offset())", f"tame({inner.vector()})")
            return self.keep_vector(scope, f"{neighbours}.sum({function(term)})")
        body = ["hash.add(other.id());", f"hash.add({inner.any()});"]
        if question == "index":
            head = f"if (const auto all = {neighbours}; !all.empty())"
            return block(head, ["const auto other = all[hash.bits % all.size()];", *body])
        call = dice.one_of("nearest()", f"nearest({test})", f"min({key})", f"max({key}, {test})")
        return block(f"if (const auto found = {neighbours}.{call})", ["const auto other = *found;", *body])

    def follow(self, scope):
        """Finds the same neighbour step after step, until it is gone."""
        if not self.kind.reserved:
            return []
        kind = self.dice.choice(self.model.kinds)
        body = ["const auto other = *found;", f"hash.add({self.beside(scope, kind).any()});"]
        lines = block(f"if (const auto found = self.find<{kind.name}>(self->link))", body)
        nearest = f"self.neighbours<{kind.name}>().nearest()"
        return lines + block(f"else if (const auto next = {nearest})", ["self->link = next->id();"])

    def send(self, scope, message):
        neighbours, inner = self.neighbours(scope)
        assignments = [inner.assignment(value) for value in list(message.values("letter."))[:2]]
        body = [f"if (self.chance({self.dice.one_of(0, 0.7, 0.95)})) continue;"]
        body += [f"{message.name} letter = any_{message.name}(self);", *assignments]
        return block(
            f"for (const auto other : {neighbours})",
            body + ["self.send(other, letter);"] * self.dice.one_of(1, 1, 2),
        )

    def read_letters(self, scope, message):
        values = list(message.values("letter->"))
        body = [f"hash.add({'int' * (value.type == 'Phase')}({scope.path(value)}));" for value in values]
        inbox = f"self.messages<{message.name}>()"
        body.append("hash.add(letter.sender());")
        return [f"hash.add({inbox}.empty());", *block(f"for (const auto letter : {inbox})", body)]

    def read_sum(self, scope, pair_sum):
        name = scope.new_name()
        call = "sum_or_nan" if pair_sum.may_be_bad else "sum"
        lines = [f"const halo::Sum {name} = self.{call}({pair_sum.name});"]
        if pair_sum.result in ("int", "bool") and not pair_sum.may_be_bad:
            lines.append(f"hash.add({name}.integer());")
        return [
            *lines,
            f"hash.add({name}.count);",
            f"hash.add({name}.number);",
            *self.keep_vector(scope, f"{name}.vector"),
        ]

    def rates(self, scope, substance, meter=""):
        clearance = f"{self.dice.one_of(0.01, 0.01, 1, 1e9)} * std::abs({scope.tamed(1)})"
        towards = f"self.produce_towards({substance.name}, {clearance}, 2{meter})"
        return self.dice.one_of(f"self.consume({substance.name}, {clearance}{meter})", towards)

    def exchange(self, scope, signal):
        lines = self.keep(scope, "double", f"self.concentration({signal.name})")
        if self.dice.chance(0.5):
            lines += self.keep_vector(scope, f"self.gradient({signal.name})")
        if signal.type == "Grid":
            acts = [
                f"self.secrete({signal.name}, {scope.tamed()})",
                f"self.take_up({signal.name}, std::abs({scope.tamed()}))",
            ]
        else:
            acts = [f"self.produce({signal.name}, std::abs({scope.tamed()}))", self.rates(scope, signal)]
        return lines + [f"{act};" for act in acts if self.dice.chance(0.7)]

    def observe(self, scope, observable):
        value = scope.tamed() if self.dice.chance(0.7) else scope.of("double")
        return [f"self.observe({observable}, {value});"]

    def react(self, scope):
        lines = [
            line for name in self.model.readings for line in self.keep(scope, "double", f"self.read({name})")
        ]
        for name in self.model.triggers:
            question = self.dice.one_of("fires($)", "has_fired($)", "steps_since($).value_or(99)")
            lines += self.keep(scope, "uint64_t", f"self.{question.replace('$', name)}")
        return lines

    def offset(self, scope):
        """Returns statements, and the name of a vector that is as long as the kind may go, or shorter."""
        dice, space, name = self.dice, self.model.space, scope.new_name()
        limit = (
            space.longest_move
            if space.longest_move < math.inf
            else dice.one_of(space.radius, max(space.size))
        )
        lines = [f"double limit_{name} = {limit};"]
        if self.kind.name in self.model.long_moves:
            distance, trigger = self.model.long_moves[self.kind.name]
            allowed = f"self.fires({trigger}) && " if trigger else ""
            lines.append(f"if ({allowed}self.chance(0.3)) limit_{name} = {distance};")
        direction = dice.one_of(f"tame({scope.vector()})", *(f"self.{draw}" for draw in DIRECTIONS))
        scale = f"limit_{name} * {dice.one_of(0.2, 1, 2)}"
        return [
            *lines,
            f"const halo::Vec3 {name} = halo::at_most({scale} * {direction}, limit_{name});",
        ], name

    def birth(self, scope):
        dice = self.dice
        kind = dice.choice(self.model.kinds)
        child = dice.one_of("*self", f"{kind.name}{{}}", f"any_{kind.name}(self)")
        lines, offset = self.offset(scope.inner())
        calls = [
            "give_birth(child)",
            f"give_birth(child, {offset})",
            f"give_birth_at(child, self.position() + {offset})",
        ]
        lines += [f"hash.add({offset});", f"const auto child = {child};"]
        lines += [
            f"{{ const halo::Id born = self.{call}; hash.add(born); hash.add(self.has_just_made(born)); }}"
            for call in dice.sample(calls, dice.one_of(1, 1, 2))
        ]
        return block("if (self.chance(0.03))", lines)

    def death(self, scope):
        return [f"if (self.chance({self.dice.one_of(0.02, 0.1)}) && {scope.of('bool', 1)}) self.die();"]

    def move(self, scope):
        lines, offset = self.offset(scope)
        # Sites of a lattice put agents on each other, on faces of boxes, and exactly one range apart.
        spacing = self.model.space.radius / 2
        site = f"for (size_t i = 0; i < 3; ++i) site[i] = {spacing} * std::round(site[i] / {spacing});"
        moves = [
            [f"self.move_by({offset});"],
            [f"self.move_to(self.position() + {offset});"],
            [f"self.move_by(0.75 * {offset});", f"self.move_by(0.25 * {offset});"],
            [f"if ({scope.of('bool', 1)}) self.move_by({offset});"],
            [
                f"halo::Vec3 site = self.position() + {offset};",
                site,
                f"if (halo::length(site - self.position()) <= limit_{offset}) self.move_to(site);",
            ],
        ]
        return lines + self.dice.choice(moves)
