"""Operators, conversions and truth, for all types. integers.py has those between ints."""

from __future__ import annotations

import operator
from dataclasses import replace
from typing import Any, Callable

from halosim.lang.fields import I32, I64, Id
from halosim.lang.numbers import f32
from halosim.lang.translator import constants, integers, loops, numpy_numbers
from halosim.lang.translator.code import InRates
from halosim.lang.translator.context import Context
from halosim.lang.translator.cpp import SIMPLE_TYPES
from halosim.lang.translator.integers import COMPARISONS, settled
from halosim.lang.translator.values import (
    NUMBERS,
    VECTORS,
    Inbox,
    List,
    Maybe,
    Neighbours,
    Numpy,
    Other,
    Pending,
    Rows,
    Value,
    describe,
    is_static,
    numpy_of,
    pythons,
    type_of,
)
from halosim.lang.triggers import Condition, Reading
from halosim.lang.world import Observable

OPERATORS: dict[str, Callable[[Any, Any], Any]] = {
    "+": operator.add,
    "-": operator.sub,
    "*": operator.mul,
    "/": operator.truediv,
    "//": operator.floordiv,
    "%": operator.mod,
    "**": operator.pow,
    "&": operator.and_,
    "|": operator.or_,
    "^": operator.xor,
    "<<": operator.lshift,
    ">>": operator.rshift,
}
EXACT = 2**53  # floats hold every int up to this
AMBIGUOUS = "this is an int on one path and a float on another: write its constant as a float, such as 0.0"


def by_cpython(t: Context, function: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
    try:
        result = function(
            *constants.thawed(arguments), **{n: constants.thawed(x) for n, x in keywords.items()}
        )
    except (ArithmeticError, LookupError, RuntimeWarning, TypeError, ValueError) as error:
        t.refuse(f"{type(error).__name__}: {error}")
    return (
        t.refuse("this is a complex number")
        if isinstance(result, complex)
        else t.usable(constants.frozen(result))
    )


def definite(t: Context, value: Any) -> Any:
    """The run fails if it is None."""
    if isinstance(value, Maybe):
        t.check(negation(t, value.exists), "TypeError: this is None: test it with `is None` first")
        return value.value
    return value


def real(t: Context, value: Any, type_: type) -> Value:
    """A number as a float or an f32."""
    value = definite(t, value)
    if type_of(value) not in NUMBERS:
        t.refuse(f"a number is needed here, and not {describe(value)}")
    if is_static(value):
        return t.lift(by_cpython(t, type_, value))
    number: Value = settled(t, value)
    if number.type is int and type_ is f32 and number.whole is not I32:
        number = real(t, number, float)  # as f32() rounds twice
    if number.type is type_:
        return replace(number, may_be_int=False, numpy=Numpy.no)
    return t.let(f"fn::convert<{SIMPLE_TYPES[type_]}>({number.code})", type_, number)


def exact_real(t: Context, value: Any) -> Value:
    """Python compares and divides ints exactly, and so do floats if they hold them."""
    if type_of(value) is int:
        value = integers.within(
            t, value, -EXACT, EXACT, "OverflowError: write float(x) for an int beyond 2**53"
        )
    return real(t, value, float)


def to_int(t: Context, value: Any, rounding: str = "") -> Value:
    if type_of(value) in (int, bool):
        if rounding and numpy_of(value):
            t.refuse("NumPy's versions round an int or a bool differently: write int(x)")
        return replace(integers.integer(t, pythons(value)), tag=None)
    number = real(t, value, float)
    if rounding:
        number = t.let(f"{rounding}({number.code})", float, number, lanes=rounding.startswith("fn::"))
    fits = compare(t, "<", t.let(f"fn::abs({number.code})", float, number), 2.0**63)
    t.check(negation(t, fits), "OverflowError: this float is NaN, or too large for an int of 64 bits")
    return t.let(f"fn::convert<int64_t>({number.code})", int, number, low=I64.low, high=I64.high)


def truth(t: Context, value: Any) -> Any:
    if is_static(value) or isinstance(value, tuple):
        return bool(value)
    if type_of(value) is bool:
        return {"true": True, "false": False}.get(value.code, pythons(value))
    if isinstance(value, Other):
        return value.exists
    if isinstance(value, Maybe):
        return binary(t, "&", value.exists, truth(t, value.value))
    if isinstance(value, Rows):
        return t.let(f"!{value.code}.empty()", bool)
    if isinstance(value, Inbox):
        return t.let(f"!self.messages<{t.names.of(value.type)}>().empty()", bool, lanes=False, varies=True)
    if isinstance(value, Neighbours):
        lanes = f"!{value.lanes}.empty()" if value.lanes else False
        return t.let(f"!{value.plain}.empty()", bool, lanes=lanes, varies=True, throws=True)
    if type_of(value) is Condition:
        t.refuse(
            "join such conditions with &, and give them to world.when(). In a rule, compare self.read(x)"
        )
    if type_of(value) not in (*NUMBERS, Id):
        t.refuse(f"{describe(value)} is no condition: compare it with something")
    return compare(t, "!=", value, Id() if type_of(value) is Id else 0)


def negation(t: Context, condition: Any) -> Any:
    return not condition if is_static(condition) else t.let(f"!{condition.code}", bool, condition)


def spread(t: Context, *values: Value) -> list[Value]:
    """On lanes, vectors mix only with numbers and vectors that are on lanes too."""
    if not any(each.varies for each in values):
        return list(values)
    return [x if x.varies else t.let(x.code, x.type, lanes=f"each({x.code})", varies=True) for x in values]


def compare(t: Context, sign: str, a: Any, b: Any) -> Any:
    """Gives Python's bool, even where NumPy would give its own."""
    if sign in ("==", "!=") and (a is None) != (b is None):
        other = a if b is None else b
        exists = other.exists if isinstance(other, (Maybe, Other)) else True
        return exists if sign == "!=" else negation(t, exists)
    if sign in ("==", "!=") and isinstance(a, Maybe) != isinstance(b, Maybe):
        maybe, other = (a, b) if isinstance(a, Maybe) else (b, a)
        is_equal = binary(t, "&", maybe.exists, compare(t, "==", maybe.value, other))
        return is_equal if sign == "==" else negation(t, is_equal)
    a, b = definite(t, a), definite(t, b)
    types = {type_of(a), type_of(b)}
    if is_static(a) and is_static(b) and not isinstance(a, tuple):
        return truth(t, by_cpython(t, COMPARISONS[sign], a, b))
    a, b = numpy_numbers.operands(t, a, b, takes_bools=True)
    if types <= {int, bool}:
        return integers.compare(t, sign, a, b)
    if Reading in types and len(types & set(NUMBERS)) == 1 and sign not in ("==", "!="):
        if type_of(b) is Reading:
            a, b, sign = b, a, sign.translate(str.maketrans("<>", "><"))
        number = real(t, b, float)
        return t.let(f"({a.code} {sign} {number.code})", Condition, number, lanes=False)
    if types <= set(NUMBERS):
        x, y = (real(t, each, f32) if f32 in types else exact_real(t, each) for each in (a, b))
    elif types == {Id} or (len(types) == 1 and types <= set(VECTORS) and sign in ("==", "!=")):
        x, y = t.lift(a), t.lift(b)
    else:
        t.refuse(
            f"{describe(a)} and {describe(b)} cannot be compared with {sign}: compare "
            + ("their ids" if Other in types else "their items one by one" if tuple in types else "numbers")
        )
    return t.let(f"({x.code} {sign} {y.code})", bool, x, y, lanes=Id not in types or sign in ("==", "!="))


def is_whole_on_some_path(value: Any) -> bool:
    return type_of(value) in (int, bool) or getattr(value, "may_be_int", False)


def real_binary(t: Context, sign: str, a: Any, b: Any, numpy: Numpy) -> Value:
    type_ = f32 if f32 in (type_of(a), type_of(b)) else float
    if sign not in (("+", "-", "*", "/") if type_ is f32 else ("+", "-", "*", "/", "//", "%")):
        t.refuse(f"{sign} does not take {describe(a)} and {describe(b)}")
    may_be_ints = is_whole_on_some_path(a) and is_whole_on_some_path(b)
    # Ints have no -0, which a product with a negative number could give.
    scales = sign == "*" and any(is_static(each) and each > 0 for each in (a, b))
    if may_be_ints and sign not in ("+", "-", "/") and not scales:
        t.refuse(AMBIGUOUS)
    x, y = (exact_real(t, each) if may_be_ints else real(t, each, type_) for each in (a, b))
    if sign in ("/", "//", "%"):
        in_rates = InRates.passes if numpy is Numpy.yes and sign == "/" else InRates.fails
        t.check(
            type_(b) == 0 if is_static(b) else compare(t, "==", y, 0.0),
            "ZeroDivisionError: division by zero",
            in_rates if numpy and type_ is float else InRates.gives_nan,
        )
    if sign in ("//", "%"):
        code = f"py::{'modulo' if sign == '%' else 'floor_divide'}({x.code}, {y.code})"
        return t.let(code, float, x, y, lanes=False)
    result = t.let(f"{x.code} {sign} {y.code}", type_, x, y, may_be_int=may_be_ints and sign != "/")
    if result.may_be_int:
        size = t.let(f"fn::abs({result.code})", float, result)
        t.check(compare(t, ">=", size, float(EXACT)), f"OverflowError: {AMBIGUOUS}")
    return result


def vector_binary(t: Context, sign: str, a: Any, b: Any) -> Value:
    if sign == "*" and type_of(b) in VECTORS:
        a, b = b, a
    vector = type_of(a)
    if sign in ("+", "-") and vector is type_of(b):
        x, y = t.lift(a), t.lift(b)
    elif sign in ("*", "/") and vector in VECTORS and type_of(b) in NUMBERS:
        x, y = t.lift(a), real(t, b, vector.real)
        if sign == "/":
            is_zero = vector.real(b) == 0 if is_static(b) else compare(t, "==", y, 0.0)
            t.check(is_zero, "ZeroDivisionError: division by zero", InRates.gives_nan)
        if y.varies:
            x, y = spread(t, x, y)
    elif Observable in (vector, type_of(b)):
        t.refuse("to read an observable, store world.reading(observable, lag) in setup, and self.read() that")
    elif sign == "*" and tuple in (vector, type_of(b)):
        t.refuse("a list's length must be a constant, and not a parameter. To scale a vector, make it a Vec3")
    elif {vector, type_of(b)} == set(VECTORS):
        t.refuse("a Vec3 and a Vec3f do not mix: use widen() or narrow()")
    else:
        t.refuse(f"{sign} does not take {describe(a)} and {describe(b)}")
    return t.let(f"{x.code} {sign} {y.code}", vector, x, y)


def binary(t: Context, sign: str, a: Any, b: Any) -> Any:
    """The result may be Pending."""
    a, b = definite(t, a), definite(t, b)
    types, numpy = {type_of(a), type_of(b)}, max(numpy_of(a), numpy_of(b))
    if sign == "*" and isinstance(a, tuple) and type(pythons(b)) is int:
        return (List if type(a) is List else tuple)(loops.unpacked(t, a) * pythons(b))
    if is_static(a) and is_static(b) and (types <= {*NUMBERS, *VECTORS} or (types, sign) == ({str}, "+")):
        return by_cpython(t, OPERATORS[sign], a, b)
    a, b = numpy_numbers.operands(t, a, b, takes_bools=sign in "&|^")
    return numpy_numbers.marked(t, varying_binary(t, sign, a, b, numpy), numpy)


def varying_binary(t: Context, sign: str, a: Any, b: Any, numpy: Numpy) -> Any:
    types = {type_of(a), type_of(b)}
    if sign == "**":
        if not (type(b) is int and b == 2 and type_of(a) is int):
            t.refuse(
                "of ints, ** can only square: multiply in a loop, or use halosim.lang's pow(x, y) for a float"
                if types <= {int, bool}
                else "** on floats differs between machines: write x * x, or use halosim.lang's pow(x, y)"
            )
        a = settled(t, a)
        return Pending("*", a, a)
    if types == {Condition} and sign == "&":
        return t.let(f"{a.code} && {b.code}", Condition, a, b, lanes=False)
    if types == {bool} and sign in "&|^":
        x, y = t.lift(a), t.lift(b)
        return t.let(f"fn::convert<bool>({x.code} {sign} {y.code})", bool, x, y)
    if types <= {int, bool} and sign != "/":
        return integers.binary(t, sign, a, b)
    if types <= set(NUMBERS):
        return real_binary(t, sign, a, b, numpy)
    return vector_binary(t, sign, a, b)


def minus(t: Context, value: Any) -> Any:
    if type_of(value) not in (*NUMBERS, *VECTORS):
        t.refuse(f"- does not take {describe(value)}")
    if is_static(value):
        return by_cpython(t, operator.neg, value)
    if type_of(value) in (int, bool):
        return Pending("-", 0, value, numpy_of(value))
    return (
        t.refuse(AMBIGUOUS)
        if value.may_be_int
        else t.let(f"-{value.code}", value.type, value, numpy=value.numpy)
    )
