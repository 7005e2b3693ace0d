"""NumPy's numbers, and what is computed from them. They may do only what Python's do alike.

An int64 wraps round at 2**63, and turns a larger int into a float. So the run fails if such an int meets one.
A bool of NumPy's is no int: two add as `or`, and none is an index. So it serves only as a test, or beside an
int or a float. A division by zero gives infinity, which matters only in `integrate`: elsewhere the run fails.
"""

from __future__ import annotations

from dataclasses import replace
from typing import Any

from halosim.lang.fields import I64
from halosim.lang.translator import integers
from halosim.lang.translator.context import Context
from halosim.lang.translator.values import Numpy, Pending, Value, is_static, numpy_of, pythons, type_of


def operands(t: Context, a: Any, b: Any, takes_bools: bool) -> tuple[Any, Any]:
    """As Python's numbers, on which the operator then does what NumPy's does."""

    def operand(own: Any, other: Any) -> Any:
        if (
            type_of(own) is bool
            and numpy_of(own)
            and type_of(other) not in (int, float, *[bool] * takes_bools)
        ):
            t.refuse(integers.NUMPYS_BOOL)
        if isinstance(own, Pending) and own.numpy is Numpy.yes:
            return own  # under a mask it may wrap round, as NumPy's does
        if type_of(own) is not int or type_of(other) not in (int, bool):
            return pythons(integers.settled(t, own))
        if is_static(own) and not I64.low <= pythons(own) <= I64.high:
            t.refuse(integers.NUMPYS_INT)
        return pythons(own if is_static(own) else integers.in_int64(t, own))

    return (operand(a, b), operand(b, a)) if numpy_of(a) or numpy_of(b) else (a, b)


def marked(t: Context, result: Any, numpy: Numpy) -> Any:
    """An f32 and a vector do their own arithmetic, whatever they meet."""
    if not numpy or type_of(result) not in (bool, int, float):
        return result
    number: Value | Pending = result if isinstance(result, Pending) else t.lift(result)
    return replace(number, numpy=numpy)
