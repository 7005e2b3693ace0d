"""One function for each statement that a model may use."""

from __future__ import annotations

import ast
from collections.abc import Sequence
from typing import Any, Callable

from halosim.lang.fields import ModelError, is_record
from halosim.lang.translator import arithmetic, attributes, expressions, integers, loops, paths, places
from halosim.lang.translator.code import Loop
from halosim.lang.translator.context import Context, stored_names
from halosim.lang.translator.values import Dictionary, Other, Place, Receiver, describe

ADVICE = {
    ast.Global: "a model cannot change a global, since it runs on many machines: use a field",
    ast.Nonlocal: "a function cannot change another's variable: return the value, or pass a Record",
    ast.Try: "a model cannot catch errors: test for the case with `if`",
    ast.Import: "import at the top of the file",
    ast.ImportFrom: "import at the top of the file",
    ast.ClassDef: "define classes at the top level of the file",
}


def run(t: Context, statements: Sequence[ast.stmt]) -> None:
    for statement in statements:
        if t.is_over:
            return
        t.frame.line = statement.lineno
        if type(statement) not in STATEMENTS:
            t.refuse(
                ADVICE.get(type(statement), "a model cannot use this statement: write `if`, `for` or `while`")
            )
        try:
            STATEMENTS[type(statement)](t, statement)
        except ModelError:
            raise
        except (AttributeError, LookupError, RecursionError, TypeError, ValueError) as error:
            t.refuse(
                f"this cannot be translated: write it in simpler steps ({type(error).__name__}: {error})"
            )


def bind(t: Context, target: ast.expr, value: Any) -> None:
    if isinstance(target, ast.Name):
        bind_name(t, target.id, value)
    elif isinstance(target, (ast.Tuple, ast.List)):
        if any(isinstance(each, ast.Starred) for each in target.elts):
            t.refuse("a model cannot assign to *: give each value a name")
        if len(values := loops.unpacked(t, value)) != len(target.elts):
            t.refuse(f"there are {len(values)} values for {len(target.elts)} names")
        for each, part in zip(target.elts, values):
            if isinstance(part, Place) and not isinstance(each, (ast.Name, ast.Tuple, ast.List)):
                t.refuse(
                    "a store to a field copies, so this would not swap: store lists and records one by one"
                )
            bind(t, each, part)
    else:
        locate(t, target)[1](value)


def bind_name(t: Context, name: str, value: Any) -> None:
    if name in t.frame.captured:
        t.refuse(
            f"a function that was given to halo would see this later value of `{name}`: use another name"
        )
    t.frame.names[name] = value


def locate(t: Context, target: ast.expr) -> tuple[Callable[[], Any], Callable[[Any], None]]:
    """Evaluates the owner and the index of a target once. Gives functions that read it and write it."""
    if isinstance(target, ast.Name):
        return lambda: expressions.value(t, target), lambda value: bind_name(t, target.id, value)
    if not isinstance(target, (ast.Attribute, ast.Subscript)):
        t.refuse("a model cannot assign to this: give each value a name")
    owner = expressions.value(t, target.value)
    if isinstance(target, ast.Attribute) and isinstance(owner, Receiver):
        return (
            lambda: attributes.attribute(t, owner, target.attr),
            lambda value: attributes.set_attribute(t, owner, target.attr, value),
        )
    if isinstance(target, ast.Attribute) and isinstance(owner, Place) and is_record(owner.type):
        place = places.field(t, owner, target.attr)
    elif isinstance(target, ast.Subscript) and isinstance(owner, Place):
        place = places.item(t, owner, expressions.value(t, target.slice))
    elif isinstance(owner, Other):
        t.refuse(places.NOT_YOURS)
    elif isinstance(owner, Dictionary):
        t.refuse("a dictionary cannot be changed: make it whole, as in {key: f(key) for key in keys}")
    else:
        t.refuse(f"{describe(owner)} cannot be changed: make a new one, or keep it in a field of a Record")
    return lambda: places.load(t, place), lambda value: places.store(t, place, value)


def assign(t: Context, node: ast.Assign | ast.AnnAssign) -> None:
    if node.value:
        value = expressions.value(t, node.value)
        for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
            bind(t, target, value)


def augmented_assign(t: Context, node: ast.AugAssign) -> None:
    read, write = locate(t, node.target)
    if isinstance(before := read(), tuple):
        t.refuse("a list cannot grow: make a new one, as in (*old, item)")
    sign = expressions.sign_of(t, node.op)
    write(integers.settled(t, arithmetic.binary(t, sign, before, expressions.pending(t, node.value))))


def if_(t: Context, node: ast.If) -> None:
    if not (isinstance(node.test, ast.BoolOp) and stored_names(node.test)):
        holds = expressions.condition(t, node.test)
        paths.branch(t, holds, lambda: run(t, node.body), lambda: run(t, node.orelse))
        return
    with paths.block(t) as end:
        with paths.block(t) as otherwise:
            expressions.leave_unless(t, node.test, otherwise)
            run(t, node.body)
            if not t.is_over:
                paths.leave(t, end)
        run(t, node.orelse)


def refuse_else(t: Context, node: ast.For | ast.While) -> None:
    if node.orelse:
        t.refuse("a loop cannot have an `else`: set a variable before `break`, and test that")


def for_(t: Context, node: ast.For) -> None:
    def body(item: Any) -> None:
        bind(t, node.target, item)
        run(t, node.body)

    refuse_else(t, node)
    loops.for_each(t, expressions.iterable(t, node.iter), stored_names(node), body)


def while_(t: Context, node: ast.While) -> None:
    def body() -> None:
        t.frame.line = node.lineno
        expressions.leave_unless(t, node.test, t.frame.loops[-1][0])
        run(t, node.body)

    refuse_else(t, node)
    loops.repeat(t, Loop("for (;;)", []), stored_names(node), body, can_end=False)


def return_(t: Context, node: ast.Return) -> None:
    result = expressions.value(t, node.value) if node.value else None
    if t.frame.returns and not t.is_over:
        paths.leave(t, t.frame.returns, result)


def words(node: ast.expr) -> str:
    """An error's text. Values in it are shown as they are written."""
    return str(node.value) if isinstance(node, ast.Constant) else ast.unparse(node)


def raise_(t: Context, node: ast.Raise) -> None:
    error = node.exc or t.refuse("say what to raise, as in raise ValueError('why')")
    t.check(
        True, ": ".join(map(words, [error.func, *error.args] if isinstance(error, ast.Call) else [error]))
    )
    t.is_over = True


def assert_(t: Context, node: ast.Assert) -> None:
    t.check(
        arithmetic.negation(t, expressions.condition(t, node.test)),
        f"AssertionError: {words(node.msg or node.test)}",
    )


def define(t: Context, node: ast.FunctionDef) -> None:
    if node.decorator_list:
        t.refuse("a function inside another cannot have a decorator")
    bind_name(t, node.name, expressions.lambda_(t, node))


STATEMENTS: dict[type, Callable[[Context, Any], Any]] = {
    ast.AnnAssign: assign,
    ast.Assert: assert_,
    ast.Assign: assign,
    ast.AugAssign: augmented_assign,
    ast.Break: lambda t, _: paths.leave(t, t.frame.loops[-1][0]),
    ast.Continue: lambda t, _: paths.leave(t, t.frame.loops[-1][1]),
    ast.Expr: lambda t, node: expressions.discard(t, node.value),
    ast.For: for_,
    ast.FunctionDef: define,
    ast.If: if_,
    ast.Pass: lambda t, _: None,
    ast.Raise: raise_,
    ast.Return: return_,
    ast.While: while_,
}
