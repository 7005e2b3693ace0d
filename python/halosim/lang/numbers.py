"""Numbers of 32 bits, and vectors."""

from __future__ import annotations

import ctypes
import math
import operator
from collections.abc import Iterator
from numbers import Real
from typing import Any, Callable, ClassVar, TypeVar

V = TypeVar("V", bound="Vector")


def _rounded(function: Callable[[float, float], Any], reflected: bool = False) -> Callable[[f32, Any], Any]:
    # A float has over twice the digits of an f32, so rounding its result again gives the f32's own.
    def method(self: f32, other: Any) -> Any:
        if not isinstance(other, (Real, f32)):
            return NotImplemented
        a, b = self.value, f32(other).value
        result = function(b, a) if reflected else function(a, b)
        return result if isinstance(result, bool) else f32(result)

    return method


class f32:
    """A binary32 number. As in NumPy 2, a float or an int that meets one is first rounded to binary32."""

    __slots__ = ("value",)
    __array_ufunc__ = None  # so NumPy's numbers leave the arithmetic to this class

    def __init__(self, value: Any = 0.0, /) -> None:
        self.value: float = ctypes.c_float(float(value)).value

    __add__, __radd__ = _rounded(operator.add), _rounded(operator.add, True)
    __sub__, __rsub__ = _rounded(operator.sub), _rounded(operator.sub, True)
    __mul__, __rmul__ = _rounded(operator.mul), _rounded(operator.mul, True)
    __truediv__, __rtruediv__ = _rounded(operator.truediv), _rounded(operator.truediv, True)
    __lt__, __le__, __gt__, __ge__ = map(_rounded, (operator.lt, operator.le, operator.gt, operator.ge))
    __eq__, __ne__ = map(_rounded, (operator.eq, operator.ne))

    def __float__(self) -> float:
        return self.value

    def __int__(self) -> int:
        return int(self.value)

    def __round__(self) -> int:
        return round(self.value)

    def __bool__(self) -> bool:
        return bool(self.value)

    def __pos__(self) -> f32:
        return self

    def __neg__(self) -> f32:
        return f32(-self.value)

    def __abs__(self) -> f32:
        return f32(abs(self.value))

    def __format__(self, layout: str) -> str:
        return format(self.value, layout)

    def __repr__(self) -> str:
        return f"f32({self.value!r})"


class Vector:
    """Three numbers, which cannot be changed. A number that scales it is first given its precision."""

    __slots__ = ("x", "y", "z")
    __array_ufunc__ = None  # so NumPy's numbers leave the arithmetic to this class
    real: ClassVar[Any]
    x: float
    y: float
    z: float

    def __init__(self, x: float = 0.0, y: float = 0.0, z: float = 0.0) -> None:
        for name, value in zip("xyz", (x, y, z)):
            object.__setattr__(self, name, self.real(value))

    def __setattr__(self, name: str, value: object) -> None:
        raise AttributeError("a vector cannot be changed: make a new one")

    def __iter__(self) -> Iterator[float]:
        return iter((self.x, self.y, self.z))

    def __len__(self) -> int:
        return 3

    def __getitem__(self, axis: int) -> float:
        return (self.x, self.y, self.z)[axis]

    def _with(self: V, function: Callable[[float, float], float], other: V) -> V:
        if type(other) is not type(self):
            raise TypeError(f"{type(self).__name__} and {type(other).__name__} do not mix")
        return type(self)(*map(function, self, other))

    def __add__(self: V, other: V) -> V:
        return self._with(operator.add, other)

    def __sub__(self: V, other: V) -> V:
        return self._with(operator.sub, other)

    def __neg__(self: V) -> V:
        return type(self)(-self.x, -self.y, -self.z)

    def __mul__(self: V, factor: float) -> V:
        return type(self)(*(self.real(factor) * each for each in self))

    __rmul__ = __mul__

    def __truediv__(self: V, divisor: float) -> V:
        return type(self)(*(each / self.real(divisor) for each in self))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, type(self)) and all(map(operator.eq, self, other))

    def __repr__(self) -> str:
        return f"{type(self).__name__}{tuple(map(float, self))}"


class Vec3(Vector):
    """A vector of floats."""

    __slots__ = ()
    real = float


class Vec3f(Vector):
    """A vector of f32. `widen` and `narrow` convert between it and Vec3."""

    __slots__ = ()
    real = f32


def sqrt(x: float, /) -> float:
    """Unlike math.sqrt, it gives an f32 for an f32."""
    root: Any = f32(math.sqrt(x)) if isinstance(x, f32) else math.sqrt(x)
    return root  # type: ignore[no-any-return]


def widen(a: Vec3f, /) -> Vec3:
    return Vec3(*a)


def narrow(a: Vec3, /) -> Vec3f:
    return Vec3f(*a)


def dot(a: V, b: V, /) -> float:
    return a.x * b.x + a.y * b.y + a.z * b.z


def cross(a: V, b: V, /) -> V:
    return type(a)(a.y * b.z - a.z * b.y, a.z * b.x - a.x * b.z, a.x * b.y - a.y * b.x)


def length(a: Vector, /) -> float:
    return sqrt(dot(a, a))


def unit(a: V, /) -> V:
    """The same direction with length 1, or zero for zero."""
    least, factor = (2.0**-100, 2.0**90) if a.real is f32 else (2.0**-960, 2.0**600)
    square = dot(a, a)
    a = a * (factor if square < least else 1 / factor if square > 1 / least else 1)
    size = length(a)
    return a / size if size > 0 else type(a)()


def at_most(a: V, longest: float, /) -> V:
    """`a`, shortened if need be to the length `longest`."""
    longest = a.real(longest)
    return a * (longest / length(a)) if dot(a, a) > longest * longest else a
