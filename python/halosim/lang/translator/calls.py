"""Calls. The user's functions are inlined."""

from __future__ import annotations

import ast
import sysconfig
import types
from collections.abc import Sequence
from typing import Any, Callable

from halosim.lang import maths
from halosim.lang.agent import Agent
from halosim.lang.binding import BINDINGS, LIBRARY
from halosim.lang.equations import integrate
from halosim.lang.fields import is_enum, is_record
from halosim.lang.model import Model
from halosim.lang.records import Record
from halosim.lang.translator import (
    bindings,
    constants,
    expressions,
    functions,
    libraries,
    paths,
    places,
    statements,
)
from halosim.lang.translator.code import LOCAL, Assign, Callback, Group, Let, flatten, walk
from halosim.lang.translator.context import Context, Phase, stored_names
from halosim.lang.translator.values import Choice, Closure, Method, Other, Place, Receiver, Super, describe

STANDARD_LIBRARY = sysconfig.get_path("stdlib")
DOING_NOTHING = (Agent.step, Model.setup, Model.populate)
ADVICE = {
    "random": "draw with self.uniform(), self.chance(p) and so on, which the seed decides",
    "numpy": "use Vec3, lists, min(), max() and the functions of halosim.lang",
    "math": "its bits differ between machines: take the function of that name from halosim.lang",
    "divmod": "write a // b, a % b",
    "isinstance": "a value's type is fixed, and self.neighbours(Kind) gives those of one kind",
    "list": "write [*items]. Neighbours and messages need no list: loop over them, or take their len()",
    "sorted": "use min() or max() with a key, or a loop",
    "tuple": "write (*items,)",
}


def call(t: Context, function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    if isinstance(function, Method):
        function, arguments = function.function, (function.receiver, *arguments)
    if isinstance(function, Choice):
        return paths.choose(t, function, lambda one: call(t, one, arguments, keywords))
    if choice := next((each for each in arguments if isinstance(each, Choice)), None):
        return paths.choose(
            t,
            choice,
            lambda one: call(t, function, tuple(one if x is choice else x for x in arguments), keywords),
        )
    if isinstance(function, Closure):
        return inline(t, function, arguments, keywords)
    if not callable(function):
        t.refuse(f"{describe(function)} cannot be called")
    if function in DOING_NOTHING:
        return None
    if function is super and not arguments:
        return superclass(t)
    if function is Record.copy and len(arguments) == 1:
        return places.copy(t, bindings.whole_record(t, arguments[0]), keywords)
    if function in BINDINGS:
        return bindings.call(t, function, arguments, keywords)
    if function in functions.FUNCTIONS:
        return functions.call(t, function, arguments, keywords)
    if function is integrate:
        return libraries.integrate(t, **bindings.bound_to(t, integrate, arguments, keywords).arguments)
    if function in LIBRARY:
        return libraries.call(t, function, arguments, keywords)
    if libraries.is_settings(function):
        return libraries.new_settings(t, function, arguments, keywords)
    if is_enum(function) and len(arguments) == 1 and not keywords:
        return functions.member(t, function, *arguments)
    if is_record(function):
        return places.new_record(t, function, arguments, keywords)
    return inline(t, closure_of(t, function), arguments, keywords)


def changes_nothing(function: Any) -> bool:
    """Whether it only gives a new value, where the C++ function of that name changes the old one."""
    function = function.function if isinstance(function, Method) else function
    return function is integrate or any(function is each and LIBRARY[each].gives_copy for each in LIBRARY)


def superclass(t: Context) -> Super:
    closure = t.frame.closure
    owner = closure.outer.get("__class__") if isinstance(closure.outer, dict) else None
    first = [*closure.node.args.posonlyargs, *closure.node.args.args][:1]
    receiver = t.frame.names.get(first[0].arg) if first else None
    classes: Any = receiver.kinds if isinstance(receiver, Other) else [getattr(receiver, "type", None)]
    if owner is None or not isinstance(receiver, (Other, Place, Receiver)) or len(classes) > 1:
        t.refuse("super() works only directly in a method: name the base class, as in Cell.step(self)")
    return Super(receiver, classes[0], owner)


def closure_of(t: Context, function: Any) -> Closure:
    name = getattr(function, "__name__", describe(function))
    module = getattr(function, "__module__", None) or type(getattr(function, "__self__", function)).__module__
    file = function.__code__.co_filename if isinstance(function, types.FunctionType) else STANDARD_LIBRARY
    package, is_standard = (
        module.partition(".")[0],
        file.startswith(STANDARD_LIBRARY) and "-packages" not in file,
    )
    if package == "halosim" and name in ("offset", "distance", "sender"):
        t.refuse(f"only {'a message that has arrived' if name == 'sender' else 'a neighbour'} has `{name}`")
    if is_standard or package in ("halosim", "numpy"):
        advice = ADVICE.get(name) or ADVICE.get(package) or "it can call its own functions, and those of halo"
        is_lacking = package == "math" and name not in maths.ARGUMENTS
        t.refuse(f"a model cannot call {name}(): {'write its formula out' if is_lacking else advice}")
    try:
        node = t.sources.node_of(function)
    except LookupError as error:
        t.refuse(str(error))
    code = function.__code__
    cells = dict(zip(code.co_freevars, (cell.cell_contents for cell in function.__closure__ or ())))
    defaults = dict(
        zip(reversed(code.co_varnames[: code.co_argcount]), reversed(function.__defaults__ or ()))
    )
    defaults = {
        name: constants.frozen(x) for name, x in {**defaults, **(function.__kwdefaults__ or {})}.items()
    }
    return Closure(node, file, function.__globals__, cells, defaults)


def matched(
    t: Context, closure: Closure, arguments: Sequence[Any], keywords: dict[str, Any]
) -> dict[str, Any]:
    given = closure.node.args
    if given.vararg or given.kwarg:
        t.refuse("a function of a model cannot take * or **: name each argument")
    ordered = [each.arg for each in given.posonlyargs + given.args]
    expected = ordered + [each.arg for each in given.kwonlyargs]
    by_keyword = expected[max(len(arguments), len(given.posonlyargs)) :]
    names = {**closure.defaults, **dict(zip(ordered, arguments)), **keywords}
    if len(arguments) > len(ordered) or set(names) != set(expected) or not set(keywords) <= set(by_keyword):
        t.refuse(f"TypeError: this function takes {', '.join(expected) or 'nothing'}")
    return names


def inline(t: Context, closure: Closure, arguments: Sequence[Any], keywords: dict[str, Any]) -> Any:
    node = closure.node
    if sum(frame.closure.node is node for frame in t.frames) > 8:
        t.refuse("a function cannot call itself: use a loop")
    with t.calling(
        closure, matched(t, closure, arguments, keywords), stored_names(node), node.lineno
    ) as frame:
        if any(isinstance(each, (ast.Yield, ast.YieldFrom)) for each in ast.walk(node)):
            t.refuse("a model has no generator functions: return a tuple")
        if isinstance(node, ast.Lambda):
            result = expressions.value(t, node.body)
        elif isinstance(last := node.body[-1], ast.Return) and not any(map(may_return, node.body[:-1])):
            statements.run(t, node.body[:-1])
            frame.line = last.lineno
            result = expressions.value(t, last.value) if last.value and not t.is_over else None
        else:
            with paths.block(t, only=[paths.RESULT]) as frame.returns:
                statements.run(t, node.body)
            frame.has_many_ends, result = True, frame.names[paths.RESULT]
    return t.usable(result)


def may_return(node: ast.AST) -> bool:
    inner = () if isinstance(node, ast.FunctionDef) else ast.iter_child_nodes(node)
    return isinstance(node, ast.Return) or any(map(may_return, inner))


def callback(
    t: Context,
    function: Any,
    head: str,
    arguments: tuple[Any, ...],
    convert: Callable[[Any], str],
    phase: Phase = Phase.callback,
) -> Callback:
    """A C++ lambda that halo calls after setup. It has copies of the variables that it reads."""
    if t.loop_depth:
        t.refuse("a function can be given to halo only in a loop over a tuple or a short, constant range")
    statement, records = t.emit(Callback(t.fresh("function"), head, [])), t.records
    with t.inside(statement.body):
        t.phase, t.records = phase, t.emit(Group())
        result = call(t, function, arguments, {})
        if t.is_over:
            t.refuse("this function always fails")
        statement.result = convert(result)
    t.phase, t.records = Phase.setup, records
    return statement


def local_function(
    t: Context, function: Any, head: str, arguments: tuple[Any, ...], convert: Callable[[Any], str]
) -> Callback:
    """A C++ lambda that a library calls before it returns."""
    statement = t.emit(Callback(t.fresh("function"), head, [], is_local=True))
    with t.inside(statement.body), t.replacements.repeated():
        result = call(t, function, arguments, {})
        if t.is_over:
            t.refuse("this function always fails")
        statement.result = convert(result)
    return statement


def refuse_effects(t: Context, function: Callback) -> None:
    """It is for the library to say how often it calls the function."""
    for each in walk(flatten(function.body)):
        is_store = isinstance(each, Assign) and not LOCAL.fullmatch(each.target)
        if is_store or (isinstance(each, Let) and each.has_effect):
            t.refuse(
                f"the function that is given here may only compute, but at {each.line} it draws, stores, or "
                "asks halo for more than a concentration: do that before this call"
            )
