"""Random expressions and rules that run both for one agent and on lanes."""

import re

from .dice import block
from .records import REALS, Value

# As in expressions.py. An int is at most about a thousand before it is added or multiplied.
FORMS = {
    "real": [
        *["($R + $R)", "($R - $R)", "($R * $R)", "($R * $R + $R)", "($R / $R)", "(-($R))", "($R * $T(0.1))"],
        *["lanes::abs($R)", "lanes::sqrt($R)", "lanes::min($R, $R)", "lanes::max($R, $T(0))"],
        *["lanes::clamp($R, $T(-0.0), $T(1))", "lanes::where($B, $R, $R)", "lanes::floor($R)"],
        *["lanes::convert<$T>($I)", "lanes::convert<$T>($F * $D)", "lanes::convert<$T>(lanes::sin($D))"],
    ],
    "int": [
        *["($I + $I)", "($I - $I)", "($I * $I % 1000)", "($I ^ $I)", "($I >> 1)", "lanes::where($B, $I, 3)"],
        *["(lanes::convert<int>($D) & 1023)", "(lanes::convert<int>($F) % 7)", "lanes::max($I, $I)"],
    ],
    "bool": ["($D < $F)", "($F <= $F)", "(!($D >= $D))", "($I < $I)", "($D == $D)", "($B & $B)", "($B | $B)"],
}
DRAWS = ["uniform()", "uniform(-1, 1)", "normal()", "exponential(2)", "jitter(1).y", "random_direction().x"]


class LanesScope:
    def __init__(self, dice, values):
        self.dice, self.values = dice, [value for value in values if value.type not in ("halo::Id", "Phase")]

    def of(self, type, depth=2):
        if depth == 0 or self.dice.chance(0.15):
            path = self.dice.choice(self.values).at(self.dice.randrange)
            leaves = {
                "bool": f"(lanes::convert<int>({path}) > 0)",
                "int": f"(lanes::convert<int>({path}) & 1023)",
            }
            return leaves.get(type, f"lanes::convert<{type}>({path})")
        operands = {"R": type, "D": "double", "F": "float", "I": "int", "B": "bool"}
        form = self.dice.choice(FORMS["real" if type in REALS else type]).replace("$T", type)
        return re.sub(r"\$(.)", lambda mark: self.of(operands[mark[1]], depth - 1), form)

    def tamed(self, type):
        tame = f"[](const auto& x) {{ return lanes::where(lanes::abs(x) < 100, x, {type}(-0.75)); }}"
        return f"{tame}({self.of(type)})"

    def assignment(self, value):
        text = self.tamed(self.dice.choice(REALS)) if value.type in REALS else self.of("int")
        text = self.of("bool") if value.type == "bool" else f"lanes::convert<{value.type}>({text})"
        return f"{value.at(self.dice.randrange)} = {text};"


class LanesRule:
    """Uses the statements of a plain TissueRule inside `rarely`."""

    KEEP = "self->memory = 0.75 * self->memory + ($);"

    def __init__(self, plain):
        self.plain, self.model, self.dice = plain, plain.model, plain.dice
        self.own = LanesScope(self.dice, plain.own).values
        self.scope = LanesScope(
            self.dice, [*self.own, Value("self.position().z", "double"), Value("self->size", "float")]
        )

    def keep(self, text):
        return [self.KEEP.replace("$", text)]

    def rarely(self, condition, write):
        scope = self.model.scope.inner([*self.plain.own, Value("self.id()", "halo::Id")])
        body = ["Hash hash{self->hash};", *write(scope), "self->hash = hash.bits;"]
        return block(f"self.rarely({condition}, [&](halo::Self<{self.plain.kind.name}> self)", body, "});")

    def uses(self):
        model, dice, plain, scope = self.model, self.dice, self.plain, self.scope
        for pair_sum in model.pair_sums:
            value = f"self.sum_or_nan({pair_sum.name})"
            part = f"{value}.vector.{dice.choice('xyz')}"
            yield self.keep(
                f"lanes::convert<double>({value}.count) + lanes::where({part} == {part}, {part}, 1)"
            )
        for signal in model.signals:
            act = "secrete" if signal.type == "Grid" else "produce"
            yield self.keep(f"self.concentration({signal.name}) + self.gradient({signal.name}).y")
            yield [f"self.{act}({signal.name}, lanes::abs({scope.tamed('double')}));"]
        for observable in model.observables:
            yield [f"self.observe({observable}, {scope.tamed('double')});"]
        for message in model.messages:
            yield self.rarely("self.chance(0.05)", lambda inner, message=message: plain.send(inner, message))
            yield self.rarely(
                "self.has_messages()", lambda inner, message=message: plain.read_letters(inner, message)
            )
        for value in dice.sample(self.own, min(len(self.own), 3)):
            yield [scope.assignment(value)]
        yield self.keep(f"self.{dice.choice(DRAWS)}")
        yield self.keep(scope.tamed(dice.choice(REALS)))
        yield self.rarely("self.chance(0.03)", plain.ask)

    def lines(self):
        uses = list(self.uses())
        self.dice.shuffle(uses)
        lines = self.rarely("self.chance(0.1)", self.plain.rare_events)
        for use in uses:
            is_masked = self.dice.chance(0.25)
            lines += block(f"self.when({self.scope.of('bool')}, [&]", use, "});") if is_masked else use
        return lines + self.plain.habits(self.KEEP)
