"""Functions that give the same bits on every machine, which those of `math` do not.

Under CPython they are halo's own too: its header is compiled, and nothing is written twice.
"""

from __future__ import annotations

import ctypes
import functools
from typing import Callable

from halosim.lang import native

ARGUMENTS: dict[str, int] = {}  # how many each function takes


@functools.cache
def _library() -> ctypes.CDLL:
    functions = (
        f'extern "C" double of_{name}(double x, double y) '
        f"{{ return halo::{name}({', '.join('xy'[:count])}); }}\n"
        for name, count in ARGUMENTS.items()
    )
    return native.compiled("".join(["#include <halo/math.hpp>\n", *functions]))


def _repeatable(name: str, count: int = 1) -> Callable[..., float]:
    def function(x: float, y: float = 0.0, /) -> float:
        compiled = getattr(_library(), f"of_{name}")
        compiled.restype, compiled.argtypes = ctypes.c_double, [ctypes.c_double] * 2
        return float(compiled(float(x), float(y)))

    ARGUMENTS[name], function.__name__ = count, name
    return function


exp, exp2, expm1 = map(_repeatable, ("exp", "exp2", "expm1"))
log, log2, log10, log1p = map(_repeatable, ("log", "log2", "log10", "log1p"))
sin, cos, tan, asin, acos, atan = map(_repeatable, ("sin", "cos", "tan", "asin", "acos", "atan"))
sinh, cosh, tanh = map(_repeatable, ("sinh", "cosh", "tanh"))
cbrt, erf, tgamma, lgamma = map(_repeatable, ("cbrt", "erf", "tgamma", "lgamma"))
pow, atan2, hypot = (_repeatable(name, 2) for name in ("pow", "atan2", "hypot"))
