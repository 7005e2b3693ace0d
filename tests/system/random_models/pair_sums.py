"""Pair sums and their terms."""

import itertools

from .dice import block, braces
from .records import REALS, Value


class PairSum:
    def __init__(self, dice, name):
        self.dice, self.name = dice, name
        self.result = dice.one_of("number", "number", "vector", "vector", "int", "bool")
        self.antisymmetric = dice.chance(0.4)
        # Rules read such a sum with sum_or_nan, so its terms need no guard.
        self.may_be_bad = dice.chance(0.4)

    def setup(self, kinds, space, scope):
        dice = self.dice
        largest = "1 << 30" if self.result == "int" else 8 if self.may_be_bad else dice.one_of(128, 200)
        settings = f"{{.largest_term = {largest}, .antisymmetric = {str(self.antisymmetric).lower()}}}"
        lines = [f"{self.name} = world.pair_sum({settings});"]
        pairs = (
            itertools.combinations_with_replacement(kinds, 2)
            if self.antisymmetric
            else itertools.product(kinds, kinds)
        )
        pairs = list(pairs)
        for pair in dice.sample(pairs, min(len(pairs), dice.one_of(1, 2))):
            own, other = dice.sample(pair, 2) if self.antisymmetric else pair
            real = dice.choice(REALS)
            head = f"[this]([[maybe_unused]] const halo::Pair<{own.name}, {other.name}, {real}>& pair)"
            end = dice.one_of("});", f"}}, {space.range()});")
            lines += block(f"world.add_term({self.name}, {head}", self.term(own, other, real, scope), end)
        return lines

    def term(self, own, other, real, outer):
        dice = self.dice
        values = [
            *own.values("pair.self.", only_visible=True),
            *other.values("pair.other.", only_visible=True),
        ]
        # Adding 0 hides the sign of a zero in the offset, on which a term must not depend.
        values += [Value("pair.distance", real)] * 2 + [
            Value(f"(pair.offset.{dice.choice('xyz')} + 0)", real)
        ]
        if dice.chance(0.3):
            values += [
                Value("pair.self_id", "halo::Id"),
                Value("pair.other_id", "halo::Id"),
                Value("(pair.self_id < pair.other_id)", "bool"),
            ]
        scope = outer.inner(values)
        scope.simple = dice.chance(0.6)
        lines, computed = [], []
        for _ in range(dice.one_of(0, 1, 1, 1, 2)):
            lines += scope.computation()
            computed.append(scope.values[-1].path)
        if self.may_be_bad and dice.chance(0.15):
            lines.append(f'if (bits_of({scope.of("double")}) == 7) throw std::runtime_error("a bad term");')
        result_type = dice.one_of(real, real, "double")

        def number():
            parts = [
                scope.of(result_type, 1 if computed else 3),
                *(f"{result_type}({name})" for name in computed),
            ]
            text = " + ".join(parts)
            return text if self.may_be_bad else f"tame({text})"

        if self.result == "vector" and dice.chance(0.5):
            result = f"halo::Vector<{result_type}>{braces(number() for _ in range(3))}"
        elif self.result == "vector":
            result = f"{real}({number()}) * halo::unit(pair.offset)"
        elif self.result == "int":
            result = f"bits_of({number()}) - {scope.of('int')}"
        else:
            result = number() if self.result == "number" else f"{number()} < {scope.of(result_type, 1)}"
        return [*lines, f"return {result};"]
