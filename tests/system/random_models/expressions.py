"""Random C++ expressions and statements that only compute.

An expression has no side effect, so the order of its operands cannot matter, and no undefined behaviour. A
real may be NaN or infinite: `tame` guards each use that would then be undefined.
An `int` cannot overflow, since leaves and products are at most about a million, and there are few sums.
"""

import itertools
import re

from .dice import block, braces
from .records import INTEGERS, REALS, Value

# In a form, each of $R, $D, $F, $I and $B becomes a new operand: a real of the result's type, a double, a
# float, an int or a bool. $T is the result's type. Compilers vectorise the simple forms, so some code keeps
# to them.
SIMPLE_FORMS = {
    "real": [
        *["($R + $R)", "($R - $R)", "($R * $R)", "($R * $R + $R)", "($R / $R)", "(-($R))", "($B ? $R : $R)"],
        *["std::abs($R)", "std::sqrt(std::abs($R))", "std::min($R, $R)", "std::max($R, $R)"],
        *["$T($I)", "$T($F)", "$T(float($D))", "$T(int(tame($R)))", "($R * $T($B))"],
    ],
    "int": [
        *["($I + $I)", "($I - $I)", "($I & $I)", "($I ^ $I)", "($I >> 1)", "($B ? $I : $I)", "int($B)"],
        *["int(tame($D))", "int(tame($F))", "std::max($I, $I)", "std::abs($I)"],
    ],
    "bool": ["($D < $D)", "($F <= $F)", "!($D >= $D)", "($I < $I)", "($I == $I)", "($D == $D)", "($B != $B)"],
}
ROUNDINGS = "floor ceil round trunc nearbyint rint"
ANYWHERE = "exp exp2 expm1 cbrt sin cos tan atan sinh cosh tanh erf"
OTHER_FORMS = {
    "real": [
        *(f"std::{name}($R)" for name in ROUNDINGS.split()),
        *["fraction($R * $T(4096))", "std::fmod($R, $R)", "std::remainder($R, $R)", "std::fdim($R, $R)"],
        *["halo::copysign($R, $R)", "std::fma($R, $R, $R)", "std::ldexp($R, $I % 40)", "($T(1) / $R)"],
        *["std::clamp($R, $T(-0.0), $T(1))", "std::lerp($R, $R, tame($R))", "std::sqrt($R)"],
        *["$T(int64_t(tame($D) * 1e16))", "$T(uint64_t(std::abs(tame($D)) * 1.8e17))"],
        "$T(int64_t(tame($F)))",
        *["$T(uint32_t(std::abs(tame($F)) * 4e7F))", "$T(int8_t(tame($R)))", "$T(unsigned($I))"],
        *["halo::length(halo::Vector<$T>{$R, $R, $R})", "$T(halo::widen(halo::narrow({$D, $D, $D})).y)"],
        "halo::dot(halo::Vector<$T>{$R, 1, $R}, halo::Vector<$T>{$R, $T(halo::pi), $R})",
        "halo::cross(halo::unit(halo::Vector<$T>{$R, $R, 1}), halo::Vector<$T>{$R, 2, $R}).z",
    ],
    "int": [
        *["($I % 1000 * ($I % 1000))", "($I / (std::abs($I) + 1))", "($I % 7)", "int(int8_t($I))"],
        *["bits_of($D)", "bits_of($F)", "int(std::lround(tame($D)))", "std::popcount(unsigned($I))"],
    ],
    "bool": ["($B && $B)", "($B || $B)", "halo::signbit($D)", "std::isnan($D)", "std::isfinite($F)"],
}
MATHS_FORMS = [
    *(f"$T(halo::{name}($D))" for name in ANYWHERE.split()),
    *(f"$T(halo::{name}(std::abs($D)))" for name in ("log", "log2", "log10", "log1p", "tgamma", "lgamma")),
    *(f"$T(halo::{name}(fraction($D)))" for name in ("asin", "acos")),
    *["$T(halo::pow(std::abs($D), $D))", "$T(halo::pow($D, $I))", "$T(halo::hypot($D, $D))"],
    "$T(halo::atan2(tame($D), tame($D)))",
]
# These tempt a compiler to give a zero the wrong sign.
ZERO_FORMS = [
    *["($R + $T(0))", "($R * $T(0))", "($T(0) - $R)", "std::max($R, $T(0))", "std::max($T(0), $R)"],
    *["std::min($R, $T(0))", "std::min($T(-0.0), $R)", "halo::fmax($R, $T(0))", "halo::fmin($R, $R * $T(0))"],
]
CONSTANTS = ("0.0", "-0.0", "1.0", "-1.0", "0.5", "-0.5", "2.0", "3.0", "0.1", "-0.3", "1e-3", "1e-30")
TYPES = (*REALS, "double", "int", "bool")


class Scope:
    """The values that code can name at one place. Its methods write code that uses them."""

    def __init__(self, dice, values=(), simple=False, wraps_operands=False, names=None):
        self.dice, self.values, self.simple = dice, list(values), simple
        self.wraps_operands = wraps_operands
        self.names = names or itertools.count()

    def inner(self, values=()):
        """The new values are listed several times, so that they are used."""
        return Scope(
            self.dice, [*self.values, *list(values) * 3], self.simple, self.wraps_operands, self.names
        )

    def new_name(self):
        return f"v{next(self.names)}"

    def path(self, value):
        def index_below(length):
            fixed = Scope(self.dice, [other for other in self.values if not other.lengths], simple=True)
            return fixed.index(length) if self.dice.chance(0.3) else self.dice.randrange(length)

        return value.at(index_below)

    def index(self, length):
        if length == 2 and self.dice.chance(0.6):
            return self.dice.one_of(f"({self.of('int', 0)} & 1)", f"int({self.of('bool', 1)})")
        return f"index_below({self.of('int', self.dice.one_of(0, 1))}, {length})"

    def leaf(self, type):
        fitting = [value for value in self.values if (value.type in REALS) == (type in REALS)]
        if not self.values or self.dice.chance(0.12):
            return f"{type}({self.dice.choice(CONSTANTS) if type in REALS else self.dice.randrange(-3, 9)})"
        value = self.dice.choice(fitting if fitting and self.dice.chance(0.8) else self.values)
        text, source = self.path(value), value.type
        if source == "halo::Id":
            text, source = f"{text}.low", "uint64_t"
        if source == type:
            return text
        if source == "Phase":
            return f"{type}(int({text}))"
        if type == "bool":
            return f"({text} > 0)" if source in REALS else f"({text} % 2 != 0)"
        if type == "int" and source in REALS:
            return f"int(tame({text}))"
        return f"int({text} & 1023)" if type == "int" and source in INTEGERS[4:] else f"{type}({text})"

    def of(self, type, depth=2):
        """An expression of exactly this type: double, float, int or bool."""
        if depth == 0 or self.dice.chance(0.15):
            return self.leaf(type)
        family = "real" if type in REALS else type
        forms = SIMPLE_FORMS[family] if self.simple or self.dice.chance(0.55) else OTHER_FORMS[family]
        if family == "real" and self.dice.chance(0.03 if self.simple else 0.15):
            forms = MATHS_FORMS
        if family == "real" and self.dice.chance(0.12):
            forms = ZERO_FORMS
        operands = {"R": type, "D": "double", "F": "float", "I": "int", "B": "bool"}
        form = self.dice.choice(forms)
        if self.wraps_operands:
            form = form.replace("$R", "same($R)").replace("$T(0)", "same($T(0))")
        form = form.replace("$T", type)
        return re.sub(r"\$(.)", lambda mark: self.of(operands[mark[1]], depth - 1), form)

    def any(self, depth=2):
        return self.of(self.dice.choice(TYPES), depth)

    def tamed(self, depth=2):
        return f"tame({self.of('double', depth)})"

    def vector(self, depth=1):
        return "halo::Vec3" + braces(self.of("double", depth) for _ in range(3))

    def declare(self, type, text):
        """A constant that later code can use."""
        name = self.new_name()
        self.values += [Value(name, type)] * 2
        return f"[[maybe_unused]] const {type} {name} = {text}{' % 1000' if type == 'int' else ''};"

    def computation(self):
        """Statements that add one value to the scope."""
        dice, type, name = self.dice, self.dice.one_of(*REALS, "double", "int"), self.new_name()
        style = dice.one_of("constant", "table", "table", "written table", "written table", "branch", "loop")
        length = dice.one_of(2, 2, 2, 3, 4)
        if style == "constant":
            return [self.declare(type, self.of(type, 3))]
        if style == "table":
            entries = braces(self.of(type, dice.one_of(0, 1)) for _ in range(length))
            table = dice.one_of(f"{type} {name}[]", f"std::array<{type}, {length}> {name}")
            return [f"const {table} = {entries};", self.declare(type, f"{name}[{self.index(length)}]")]
        if style == "written table":
            lines = [f"{type} {name}[{length}];", f"const int at_{name} = {self.index(length)};"]
            for offset in range(length):
                place = f"(at_{name} + {offset}) % {length}" if length > 2 else f"{offset} ^ at_{name}"
                lines.append(f"{name}[{place}] = {self.of(type, dice.one_of(0, 1))};")
            return [*lines, self.declare(type, f"({name}[0] - {name}[1])")]
        lines = [f"{type} {name} = {self.of(type, 1)};"]
        if style == "branch":
            lines += block(f"if ({self.of('bool')})", [f"{name} = {self.of(type)};"])
            lines += block(f"else if ({self.of('bool', 1)})", [f"{name} -= {self.of(type, 1)};"])
        else:
            end = dice.one_of(3, 9, 20, f"int({self.index(12)})")
            term = self.inner([Value(f"i_{name}", "int")]).of(type)
            lines += block(f"for (int i_{name} = 0; i_{name} < {end}; ++i_{name})", [f"{name} += {term};"])
        return [*lines, self.declare(type, name)]

    def assignment(self, value):
        """Keeps fields tame, so that NaN does not spread through the whole state."""
        if value.type in REALS:
            text = f"tame({self.of(self.dice.choice(REALS), 3)})"
        elif value.type == "halo::Id":
            text = self.dice.choice([self.path(other) for other in self.values if other.type == "halo::Id"])
        else:
            text = {"bool": lambda: self.of("bool"), "Phase": lambda: self.index(3)}.get(
                value.type, lambda: self.of("int")
            )()
        return f"{self.path(value)} = static_cast<{value.type}>({text});"
