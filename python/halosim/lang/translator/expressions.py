"""One function for each expression that a model may use."""

from __future__ import annotations

import ast
import builtins
import enum
import typing
from contextlib import AbstractContextManager
from dataclasses import replace
from typing import Any, Callable

from halosim.lang.fields import I64, Id, is_enum
from halosim.lang.translator import (
    arithmetic,
    attributes,
    calls,
    containers,
    functions,
    integers,
    loops,
    numpy_numbers,
    paths,
    places,
    reductions,
    statements,
)
from halosim.lang.translator.context import Context, Frame, Target, stored_names
from halosim.lang.translator.values import (
    NUMBERS,
    VECTORS,
    Array,
    Choice,
    Closure,
    Dictionary,
    List,
    Maybe,
    Method,
    Neighbours,
    Numpy,
    Other,
    Place,
    Rows,
    Unusable,
    Value,
    describe,
    is_static,
    numpy_of,
    pythons,
    type_of,
)

SIGNS: dict[type, str] = {
    **{
        ast.Add: "+",
        ast.Sub: "-",
        ast.Mult: "*",
        ast.Div: "/",
        ast.FloorDiv: "//",
        ast.Mod: "%",
        ast.Pow: "**",
    },
    **{ast.BitAnd: "&", ast.BitOr: "|", ast.BitXor: "^", ast.LShift: "<<", ast.RShift: ">>"},
    **{ast.Lt: "<", ast.LtE: "<=", ast.Gt: ">", ast.GtE: ">=", ast.Eq: "==", ast.NotEq: "!="},
}
ADVICE = {
    ast.Set: "a model has no sets: use a tuple",
    ast.Slice: "a model has no slices: loop over a range",
    ast.GeneratorExp: "write a generator directly inside any(), all(), sum(), math.fsum(), min() or max()",
}


def pending(t: Context, node: ast.expr) -> Any:
    """Its value, which may be Pending."""
    if type(node) not in EXPRESSIONS:
        t.refuse(ADVICE.get(type(node), "a model cannot use this expression: write it with loops and fields"))
    result = EXPRESSIONS[type(node)](t, node)
    return t.refuse(result.reason) if isinstance(result, Unusable) else result


def value(t: Context, node: ast.expr) -> Any:
    return integers.settled(t, pending(t, node))


def iterable(t: Context, node: ast.expr) -> Any:
    """Its value, which may be Readers."""
    return call(t, node, is_iterated=True) if isinstance(node, ast.Call) else value(t, node)


def condition(t: Context, node: ast.expr) -> Any:
    if isinstance(node, ast.BoolOp):
        return short_circuit(t, node, condition)
    return arithmetic.truth(t, value(t, node))


def leave_unless(t: Context, test: ast.expr, target: Target) -> None:
    """What follows can read the names that `a and (b := c)` gives, since it is reached only through both."""
    for each in test.values if isinstance(test, ast.BoolOp) and isinstance(test.op, ast.And) else [test]:
        if not t.is_over:
            fails = arithmetic.negation(t, condition(t, each))
            paths.branch(t, fails, lambda: paths.leave(t, target), lambda: None)


def short_circuit(t: Context, node: ast.BoolOp, evaluate: Callable[..., Any] = value, first: int = 0) -> Any:
    left, is_and = evaluate(t, node.values[first]), isinstance(node.op, ast.And)
    if first + 1 == len(node.values):
        return left
    holds = arithmetic.truth(t, left)
    return paths.branch(
        t,
        holds if is_and else arithmetic.negation(t, holds),
        lambda: short_circuit(t, node, evaluate, first + 1),
        lambda: (not is_and) if type_of(left) is bool and not numpy_of(left) else left,
    )


def sign_of(t: Context, operator: ast.AST) -> str:
    return SIGNS.get(type(operator)) or t.refuse("a model has no matrices: use dot(a, b)")


def unary(t: Context, node: ast.UnaryOp) -> Any:
    if isinstance(node.op, ast.Not):
        return arithmetic.negation(t, condition(t, node.operand))
    operand = arithmetic.definite(t, pending(t, node.operand))
    if type_of(operand) is bool and numpy_of(operand):
        t.refuse(integers.NUMPYS_BOOL)
    if isinstance(node.op, ast.USub):
        return arithmetic.minus(t, operand)
    if type_of(operand) not in ((int,) if isinstance(node.op, ast.Invert) else NUMBERS):
        t.refuse(f"this operator does not take {describe(operand)}")
    if isinstance(node.op, ast.Invert):
        return arithmetic.binary(t, "-", -1, operand)
    return arithmetic.binary(t, "+", operand, 0) if type_of(operand) in (int, bool) else operand


def is_identical(t: Context, a: Any, b: Any) -> Any:
    if b is None:
        return arithmetic.negation(t, a.exists) if isinstance(a, (Other, Maybe)) else a is None
    member = a.value if isinstance(a, Maybe) else a
    if isinstance(b, enum.IntEnum) and type_of(member) is int and t.lift(member).tag is type(b):
        return arithmetic.compare(t, "==", a, b)
    t.refuse("`is` can test only for None, or for a member of the same IntEnum: use ==")


def is_in_range(t: Context, item: Value, items: range) -> Any:
    low, high = sorted((items[0], items[-1]))
    rest = integers.settled(t, arithmetic.binary(t, "%", item, abs(items.step)))
    found = arithmetic.compare(t, "==", rest, low % abs(items.step))
    for sign, end in ((">=", low), ("<=", high)):
        found = arithmetic.binary(t, "&", found, arithmetic.compare(t, sign, item, end))
    return found


def is_among(t: Context, item: Any, items: Any) -> Any:
    if isinstance(items, Dictionary):
        return arithmetic.compare(t, "!=", containers.number_of(t, items, item), 0)
    if isinstance(items, range) and items[loops.MOST_UNROLLED :] and type_of(item) in (int, bool):
        return int(item) in items if is_static(item) else is_in_range(t, arithmetic.to_int(t, item), items)
    if is_enum(items) and (type_of(item) is not int or t.lift(item).tag is not items):
        t.refuse(f"only some versions of Python find a number in an enum: write x in (*{items.__name__},)")
    if isinstance(items, Array) and type_of(item) not in (bool, int, float):
        t.refuse(f"NumPy would not compare {describe(item)} as Python does: make the array a tuple")
    found = False
    for each in loops.unpacked(t, items):
        # Python takes a NaN to be in a list that has the very same object.
        if type_of(item) not in (int, bool, Id) and not (is_static(each) and each == each):
            t.refuse("`in` takes ints, ids, or a tuple of constants: write a == b or a == c")
        found = arithmetic.binary(t, "|", found, arithmetic.compare(t, "==", item, each))
    return found


def comparison(t: Context, node: ast.Compare, left: Any = None, first: int = 0) -> Any:
    left = value(t, node.left) if first == 0 else left
    operator, right = node.ops[first], value(t, node.comparators[first])
    if isinstance(operator, (ast.Is, ast.IsNot)):
        result = is_identical(t, left, right)
    elif isinstance(operator, (ast.In, ast.NotIn)):
        result = is_among(t, left, right)
    else:
        result = arithmetic.compare(t, sign_of(t, operator), left, right)
        result = numpy_numbers.marked(
            t, result, Numpy.maybe if numpy_of(left) or numpy_of(right) else Numpy.no
        )
    result = arithmetic.negation(t, result) if isinstance(operator, (ast.IsNot, ast.NotIn)) else result
    if first + 1 == len(node.ops):
        return result
    false = numpy_numbers.marked(t, False, numpy_of(result))
    return paths.branch(
        t, arithmetic.truth(t, result), lambda: comparison(t, node, right, first + 1), lambda: false
    )


def name(t: Context, node: ast.Name) -> Any:
    attributes.refuse_private(t, node.id)
    frame = t.frame
    while isinstance(frame, Frame):
        if node.id in frame.locals and frame.has_many_ends:
            t.refuse(f"`{node.id}` belongs to a function that has returned early: pass it as an argument")
        if node.id in frame.names:
            if frame.function is not t.records:
                frame.captured.add(node.id)
            return t.usable(frame.names[node.id])
        if node.id in frame.locals:
            t.refuse(f"`{node.id}` has no value on some path to here: give it one first")
        frame = frame.closure.outer
    for names in (frame, t.frame.closure.globals, vars(builtins)):
        if node.id in names:
            return attributes.constant(t, names[node.id])
    t.refuse(f"NameError: `{node.id}` is not defined")


def walrus(t: Context, node: ast.NamedExpr) -> Any:
    statements.bind(t, node.target, result := value(t, node.value))
    return result


def text(t: Context, node: ast.JoinedStr) -> str:
    parts = []
    for each in node.values:
        is_plain = not isinstance(each, ast.FormattedValue) or (
            each.conversion == -1 and not each.format_spec
        )
        parts.append(value(t, each.value if isinstance(each, ast.FormattedValue) else each))
        if not is_plain or type(pythons(parts[-1])) not in (str, int):
            t.refuse("an f-string can hold only texts and ints that are constants, with no format")
    return "".join(map(str, parts))


def spread(t: Context, nodes: list[ast.expr]) -> tuple[Any, ...]:
    values: list[Any] = []
    for each in nodes:
        values += (
            loops.unpacked(t, iterable(t, each.value)) if isinstance(each, ast.Starred) else [value(t, each)]
        )
    return tuple(values)


def source_of(t: Context, node: ast.ListComp | ast.DictComp | ast.GeneratorExp) -> Any:
    """What it loops over."""
    if len(node.generators) > 1 or any(isinstance(each, ast.NamedExpr) for each in ast.walk(node)):
        t.refuse("a comprehension can have only one `for`, and no `:=`: write loops as statements")
    return iterable(t, node.generators[0].iter)


def comprehension(
    t: Context, node: ast.ListComp | ast.DictComp | ast.GeneratorExp | None
) -> AbstractContextManager[Frame]:
    """Its names are in a frame of their own."""
    stored = stored_names(node.generators[0]) if node else set()
    return t.calling(replace(t.frame.closure, outer=t.frame), {}, stored, t.frame.line)


def each_of(t: Context, node: ast.ListComp | ast.DictComp, evaluate: Callable[[], Any]) -> tuple[Any, ...]:
    if node.generators[0].ifs:
        t.refuse("a list must have a fixed length: use a loop, or a generator inside sum(), any() or min()")
    items, values = source_of(t, node), []
    with comprehension(t, node):
        for read in loops.readers(t, items):
            statements.bind(t, node.generators[0].target, read())
            values.append(evaluate())
    return tuple(values)


def lambda_(t: Context, node: ast.Lambda | ast.FunctionDef) -> Closure:
    given = node.args
    names = [each.arg for each in given.posonlyargs + given.args]
    nodes = [*zip(names[len(names) - len(given.defaults) :], given.defaults)]
    nodes += [(each.arg, default) for each, default in zip(given.kwonlyargs, given.kw_defaults) if default]
    defaults = {name: value(t, default) for name, default in nodes}
    return Closure(node, t.frame.closure.file, t.frame.closure.globals, t.frame, defaults)


def subscript(t: Context, node: ast.Subscript) -> Any:
    return indexed(t, *(arithmetic.definite(t, value(t, each)) for each in (node.value, node.slice)))


def indexed(t: Context, owner: Any, index: Any) -> Any:
    if isinstance(owner, Choice):
        return containers.chosen(t, owner, lambda each: indexed(t, each, index))
    if isinstance(owner, (Array, Dictionary, Rows)):
        find: Any = {Array: containers.of_array, Dictionary: containers.entry, Rows: containers.row_at}[
            type(owner)
        ]
        return find(t, owner, index)
    if isinstance(owner, Place):
        return places.load(t, places.item(t, owner, index))
    if isinstance(owner, Neighbours):
        at = integers.within(
            t, index, 0, I64.high, "IndexError: count neighbours from 0, and not from the end"
        )
        found = t.let(f"{owner.plain}[{at.code}]", "neighbour", lanes=False, varies=True, throws=True)
        return Other((owner.kind,), found.code, scope=t.body)
    if not isinstance(owner, (tuple, range)) and type_of(owner) not in VECTORS:
        t.refuse(f"{describe(owner)} has no items that a model can index: use a tuple")
    return containers.item(t, loops.unpacked(t, owner), index)


def discard(t: Context, node: ast.expr) -> None:
    """Evaluates it only for what it does."""
    if isinstance(node, ast.Constant):  # a docstring, or `...`
        return
    if isinstance(node, ast.Call):
        call(t, node, is_discarded=True)
    elif isinstance(node, (ast.JoinedStr, ast.FormattedValue)):
        for each in ast.iter_child_nodes(node):
            discard(t, typing.cast(ast.expr, each))
    elif isinstance(value(t, node), (Closure, Method)):
        t.refuse("this names a function, and does not call it: add ()")


def call(t: Context, node: ast.Call, is_iterated: bool = False, is_discarded: bool = False) -> Any:
    function = value(t, node.func)
    if function is print or function is breakpoint:
        t.notes[f"{t.line()}: {function.__name__}() acts only in `halo check` and halosim.lang.interpret"] = (
            None
        )
        for each in (*node.args, *(each.value for each in node.keywords)):
            discard(t, each)
        return None
    if is_discarded and calls.changes_nothing(function):
        t.refuse("this changes nothing, but gives a new value: store that, as in x = f(x)")
    if any(each.arg is None for each in node.keywords):
        t.refuse("a model cannot use **: name each argument")
    if any(function is each for each in functions.ITERATORS):
        if not is_iterated or node.keywords:
            t.refuse(f"write {function.__name__}() directly after `for ... in`, with no keywords")
        return functions.ITERATORS[function](t, *(iterable(t, each) for each in node.args))
    if reductions.is_reduction(function, node):
        return reductions.reduce(t, function, node)
    arguments = spread(t, node.args)
    keywords = {str(each.arg): value(t, each.value) for each in node.keywords}
    t.frame.line = node.lineno
    return calls.call(t, function, arguments, keywords)


EXPRESSIONS: dict[type, Callable[[Context, Any], Any]] = {
    ast.Attribute: lambda t, node: attributes.attribute(t, value(t, node.value), node.attr),
    ast.BinOp: lambda t, node: arithmetic.binary(
        t, sign_of(t, node.op), pending(t, node.left), pending(t, node.right)
    ),
    ast.BoolOp: short_circuit,
    ast.Call: call,
    ast.Compare: comparison,
    ast.Constant: lambda t, node: attributes.constant(t, node.value),
    ast.Dict: lambda t, node: containers.written_out(t, node),
    ast.DictComp: lambda t, node: containers.comprehended(t, node),
    ast.IfExp: lambda t, node: paths.branch(
        t, condition(t, node.test), lambda: value(t, node.body), lambda: value(t, node.orelse)
    ),
    ast.JoinedStr: text,
    ast.Lambda: lambda_,
    ast.List: lambda t, node: List(spread(t, node.elts)),
    ast.ListComp: lambda t, node: List(each_of(t, node, lambda: value(t, node.elt))),
    ast.Name: name,
    ast.NamedExpr: walrus,
    ast.Subscript: subscript,
    ast.Tuple: lambda t, node: spread(t, node.elts),
    ast.UnaryOp: unary,
}
