"""Python's ints in 32 or 64 bits. Each has bounds, and is checked only where those do not prove it exact."""

from __future__ import annotations

import operator
from dataclasses import replace
from typing import Any, Callable

from halosim.lang.fields import I32, I64, U32, U64, Whole
from halosim.lang.translator.context import Context
from halosim.lang.translator.cpp import whole_literal, whole_type
from halosim.lang.translator.values import WIDE, Pending, Value, describe, holding, is_static

CHECKED = {"+": ("add", operator.add), "-": ("subtract", operator.sub), "*": ("multiply", operator.mul)}
COMPARISONS: dict[str, Callable[[Any, Any], Any]] = {
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "==": operator.eq,
    "!=": operator.ne,
}
NUMPYS_BOOL = "this may be a bool of NumPy's, which is no int: write int(x) for it, or bool(x)"
NUMPYS_INT = "this meets a number of NumPy's, and its ints end at 2**63: convert that with int() or .tolist()"


def settled(t: Context, value: Any) -> Any:
    if not isinstance(value, Pending):
        return value
    result = exact(t, value)
    return replace(in_int64(t, result), numpy=value.numpy) if value.numpy else result


def in_int64(t: Context, value: Any) -> Value:
    return within(t, value, I64.low, I64.high, f"OverflowError: {NUMPYS_INT}")


def integer(t: Context, value: Any) -> Value:
    lifted = t.lift(settled(t, value))
    if lifted.type is bool and lifted.numpy:
        t.refuse(NUMPYS_BOOL)
    if lifted.type is bool:
        return t.let(f"fn::convert<int32_t>({lifted.code})", int, lifted, low=0, high=1)
    if lifted.type is not int:
        t.refuse(f"an int is needed here, and not {describe(lifted)}: write int(x) or round(x)")
    return lifted


def held_as(t: Context, value: Value, whole: Whole) -> Value:
    """Wraps round if it does not fit."""
    if value.low == value.high:
        return replace(value, code=whole_literal(value.low, whole), whole=whole, varies=False)
    if value.whole is whole:
        return value
    if whole is WIDE:  # any other converts to it. Lanes have none
        return t.let(value.code, int, lanes=False, varies=True, low=value.low, high=value.high, whole=whole)
    code = f"fn::convert<{whole_type(whole)}>({value.code})"
    return t.let(code, int, value, low=value.low, high=value.high, whole=whole, tag=value.tag)


def within(t: Context, value: Any, low: int, high: int, error: str | None) -> Value:
    """The same int, once it is known to be in that range."""
    whole = integer(t, value)
    t.check(compare(t, "<", whole, low), error)
    t.check(compare(t, ">", whole, high), error)
    return replace(whole, low=min(max(whole.low, low), high), high=max(min(whole.high, high), low))


def compare(t: Context, sign: str, left: Any, right: Any) -> Any:
    a, b = integer(t, left), integer(t, right)
    ends = {COMPARISONS[sign](x, y) for x in (a.low, a.high) for y in (b.low, b.high)}
    if a.high < b.low or b.high < a.low or (len(ends) == 1 and sign not in ("==", "!=")):
        return ends.pop()
    if a.code == b.code:  # a compiler would warn
        return COMPARISONS[sign](0, 0)
    if whole := holding(min(a.low, b.low), max(a.high, b.high)):
        a, b = held_as(t, a, whole), held_as(t, b, whole)
        return t.let(f"({a.code} {sign} {b.code})", bool, a, b)
    is_signed_on_lanes = all(
        x.high <= I64.high or (x.whole is WIDE and x.varies) for x in (a, b)
    )  # see `exact`
    lanes = is_signed_on_lanes and f"(fn::convert<int64_t>({a.code}) {sign} fn::convert<int64_t>({b.code}))"
    return t.let(f"(py::Wide({a.code}) {sign} py::Wide({b.code}))", bool, a, b, lanes=lanes)


def bounds_of(sign: str, a: Value, b: Value) -> tuple[int, int]:
    if sign in CHECKED:
        ends = [CHECKED[sign][1](x, y) for x in (a.low, a.high) for y in (b.low, b.high)]
        return min(ends), max(ends)
    if sign == "&" and max(a.low, b.low) >= 0:
        return 0, min(each.high for each in (a, b) if each.low >= 0)
    top = 2 ** max((~end if end < 0 else end).bit_length() for end in (a.low, a.high, b.low, b.high))
    return -top if min(a.low, b.low) < 0 else 0, top - 1


def exact(t: Context, pending: Pending) -> Value:
    a, b, sign = integer(t, pending.a), integer(t, pending.b), pending.sign
    low, high = bounds_of(sign, a, b)
    whole = holding(low, high)
    if whole is U64 and sign == "+" and max(a.high, b.high) <= I64.high:
        whole = None  # a counter stays signed, so that it can still meet a negative number
    if whole:  # an operand that does not fit wraps round, and the result is still right
        a, b = held_as(t, a, whole), held_as(t, b, whole)
        return t.let(f"{a.code} {sign} {b.code}", int, a, b, low=low, high=high)
    if sign not in CHECKED:  # an int that may be negative, and one that may be beyond 2**63
        a, b = held_as(t, a, WIDE), held_as(t, b, WIDE)
        code = f"py::wide::fitted(py::Wide({a.code}) {sign} {b.code})"
        return t.let(code, int, a, b, lanes=False, throws=True, low=WIDE.low, high=WIDE.high, whole=WIDE)
    # Lanes cannot test for overflow. They keep the agents whose operands are too small for it.
    bound = 2**31 if sign == "*" else 2**61
    lanes: bool | str = False
    if (a.varies or b.varies) and all(x.varies or -bound <= x.low <= x.high <= bound for x in (a, b)):
        for each in (a, b):
            within(t, each, -bound, bound, None)
        lanes = f"fn::convert<int64_t>({a.code}) {sign} fn::convert<int64_t>({b.code})"
    held = WIDE if min(max(a.high, b.high), high) > I64.high else I64
    low, high = (min(max(end, held.low), held.high) for end in (low, high))
    code = f"py::{'wide::' * (held is WIDE)}{CHECKED[sign][0]}({a.code}, {b.code})"
    return t.let(code, int, a, b, lanes=lanes, throws=True, low=low, high=high, whole=held)


def wrapped(t: Context, value: Any, whole: Whole) -> Value:
    """Its low bits, which the high bits of its operands cannot change."""
    if not isinstance(value, Pending):
        return held_as(t, integer(t, value % (whole.high + 1) if is_static(value) else value), whole)
    a, b = wrapped(t, value.a, whole), wrapped(t, value.b, whole)
    return t.let(f"{a.code} {value.sign} {b.code}", int, a, b, low=0, high=whole.high, whole=whole)


def masked(t: Context, value: Any, mask: int) -> Value:
    whole = U32 if mask <= U32.high else U64
    a = wrapped(t, value, whole)
    result = t.let(f"{a.code} & {whole_literal(mask, whole)}", int, a, low=0, high=mask, whole=whole)
    return held_as(t, result, holding(0, mask) or U64)


def shifted_right(t: Context, a: Value, count: int) -> Value:
    most = 31 if a.whole in (I32, U32) else 63
    code = f"{a.code} >> {count}" if count <= most else f"{a.code} >> {most} >> 1"
    return t.let(code, int, a, low=a.low >> count, high=a.high >> count, whole=a.whole)


def divided(t: Context, sign: str, a: Value, b: Value) -> Value:
    t.check(compare(t, "==", b, 0), "ZeroDivisionError: integer division or modulo by zero")
    if a.low >= 0 and b.low >= 0:
        whole, high = holding(0, max(a.high, b.high)) or U64, a.high if sign == "//" else max(b.high - 1, 0)
        a, b = held_as(t, a, whole), held_as(t, b, whole)
        divisor = b.code if b.high > 0 else "1"  # the check has failed, and a compiler would warn
        return t.let(f"{a.code} {sign[0]} {divisor}", int, a, b, partial=True, low=0, high=high, whole=whole)
    error = "OverflowError: this takes ints of at most 63 bits if one of them may be negative"
    a, b = (held_as(t, within(t, each, I64.low, I64.high, error), I64) for each in (a, b))
    most = max(-a.low, a.high) if sign == "//" else max(-b.low, b.high)
    low, high = 0 if sign == "%" and b.low >= 0 else max(-most, I64.low), min(most, I64.high)
    code = f"py::{'modulo' if sign == '%' else 'floor_divide'}({a.code}, {b.code})"
    return t.let(code, int, a, b, lanes=False, throws=True, low=low, high=high, whole=I64)


def binary(t: Context, sign: str, a: Any, b: Any) -> Any:
    if sign in ("<<", ">>") and not (is_static(b) and 0 <= b < 64):
        t.refuse("a shift must be by a constant from 0 to 63")
    if sign == ">>":
        return shifted_right(t, integer(t, a), int(b))
    if sign == "<<":
        return Pending("*", a, 1 << b)
    if sign == "%" and is_static(b) and 0 < b <= 2**64 and b & b - 1 == 0:
        return masked(t, a, b - 1)
    if sign == "&" and is_static(a):
        a, b = b, a
    if sign == "&" and is_static(b) and 0 <= b <= U64.high:
        return masked(t, a, int(b))
    return divided(t, sign, integer(t, a), integer(t, b)) if sign in ("//", "%") else Pending(sign, a, b)
