"""Where control flow parts and meets. A name that differs between the paths becomes a C++ variable."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, Callable

from halosim.lang.fields import Id
from halosim.lang.translator import arithmetic, integers
from halosim.lang.translator.code import Assign, Block, Declare, Exit, Group, If
from halosim.lang.translator.context import Context, Edge, Names, Target
from halosim.lang.translator.values import (
    NUMBERS,
    UNSET,
    VECTORS,
    WIDE,
    Array,
    Choice,
    List,
    Maybe,
    Other,
    Place,
    Unusable,
    Value,
    describe,
    holding,
    is_static,
    numpy_of_one_of,
    type_of,
)

RESULT = "<result>"  # of a function, or of a branch of an expression
IN_EACH_BRANCH = "use it inside each branch of an `if`, or keep its numbers in variables of their own"
ADVICE: dict[Any, str] = {
    Array: "give all of its indices at once, as in rates[i, j]",
    str: "use an IntEnum",
    tuple: "give each item a variable of its own, and give min() and max() a key that is one number",
}


def edge(t: Context, result: Any = None) -> Edge:
    t.is_over = True
    return Edge({**t.frame.names, RESULT: result}, t.assigned, t.emit(Group()))


def leave(t: Context, target: Target, result: Any = None) -> None:
    target.edges.append(edge(t, result))
    t.emit(Exit(target.label))


def is_same(a: Any, b: Any) -> bool:
    if isinstance(a, Place) and isinstance(b, Place):
        return a.code == b.code
    return a is b or (
        type(a) is type(b)
        and is_static(a)
        and type_of(a) in (*NUMBERS, *VECTORS, Id, str)
        and repr(a) == repr(b)
    )


def join(t: Context, edges: list[Edge], declarations: Group, only: Sequence[str] = ()) -> Names:
    """Goes on after the edges, and gives the names that hold then."""
    t.is_over = not edges
    if edges:
        t.assigned = frozenset.intersection(*(each.assigned for each in edges))
    names = {RESULT: None}
    for name in dict.fromkeys(name for each in edges for name in only or each.names):
        absent = Unusable(f"`{name}` has no value on some path to here: give it one before the `if` or loop")
        names[name] = joined(t, name, [each.names.get(name, absent) for each in edges], edges, declarations)
    return names


def joined(t: Context, name: str, values: Sequence[Any], edges: list[Edge], declarations: Group) -> Any:
    first = min(values, key=lambda each: getattr(each, "found_at", 0))  # of places, the oldest
    if all(is_same(first, each) for each in values) and t.is_in_scope(first):
        return first
    if all(type_of(each) is tuple for each in values) and len(set(map(len, values))) == 1:
        sort = List if List in map(type, values) else tuple
        return sort(joined(t, name, column, edges, declarations) for column in zip(*values))
    variable = variable_for(t, name, values, declarations)
    for value, each in zip(values, edges):
        move(t, variable, value, each.moves)
    return variable


def variable_for(t: Context, name: str, values: Sequence[Any], declarations: Group) -> Any:
    """One that can hold each of the values; or Unusable, or None if they all are."""

    def declared(type_: str, on_lanes: bool = True) -> str:
        return t.emit(Declare(t.fresh(name), type_, on_lanes), declarations).name

    values = [each for each in values if each is not UNSET]
    if unusable := next((each for each in values if isinstance(each, Unusable)), None if values else UNSET):
        return unusable
    if not (others := [each for each in values if each is not None]):
        return None
    if all(isinstance(each, Other) for each in others) and len({k for x in others for k in x.kinds}) == 1:
        found = declared(f"halo::Found<{t.names.of(others[0].kinds[0])}>", on_lanes=False)
        return Other(
            others[0].kinds, f"(*{found})", Value(declared("bool"), bool, True, scope=t.body), scope=t.body
        )
    if len(others) < len(values) or any(isinstance(each, Maybe) for each in others):
        inner = variable_for(t, name, [x.value if isinstance(x, Maybe) else x for x in others], declarations)
        exists = Value(declared("bool"), bool, True, scope=t.body)
        return Maybe(exists, inner, t.body) if isinstance(inner, Value) else inner
    types, what = {type_of(each) for each in values}, "the result" if name[0] == "<" else f"`{name}`"
    ints = [t.lift(each) for each in values if type_of(each) is int]
    lows, highs = [each.low for each in ints], [each.high for each in ints]
    may_be_int = any(getattr(each, "may_be_int", False) for each in values)
    if types == {int, float} and lows == highs and max(map(abs, lows)) < 2**32:
        types, may_be_int = {float}, True
    if len(types) > 1 or not types <= {*NUMBERS, *VECTORS, Id}:
        seen = " or ".join(sorted(set(map(describe, values))))
        advice = (
            "convert it, as in float(x) or f32(0)"
            if types <= set(NUMBERS)
            else ADVICE.get(type_of(others[0]), IN_EACH_BRANCH)
        )
        return Unusable(
            f"{what} is {seen}, depending on the path. "
            f"That can only be one type of number, vector or id: {advice}"
        )
    variable = Value(
        "", types.pop(), True, may_be_int=may_be_int, scope=t.body, numpy=numpy_of_one_of(values)
    )
    if variable.type is int:
        variable.low, variable.high = min(lows), max(highs)
        whole = holding(variable.low, variable.high) or WIDE
        tags = {each.tag for each in ints}
        variable.whole, variable.tag = whole, tags.pop() if len(tags) == 1 else None
    variable.code = declared(
        t.names.type(variable.whole if variable.type is int else variable.type), variable.whole is not WIDE
    )
    return variable


def neighbour_of(t: Context, other: Other) -> str:
    """As a halo::Neighbour. It must exist."""
    if other.follow is None:
        return other.code
    if len(other.kinds) > 1:
        t.refuse("this needs a link that leads to only one kind: use self.find(Kind, link)")
    found = f"halo::Found<{t.names.of(other.kinds[0])}>"
    return f"(*{copy_from_link(t, other, f'{found}(end)', found, on_lanes=False)})"


def copy_from_link(t: Context, other: Other, code: str, type_: str, on_lanes: bool = True) -> str:
    """A variable that gets `code` when the link is followed."""
    assert other.follow is not None
    copies = other.follow.copies
    if code not in copies.values():
        copies[t.emit(Declare(t.fresh("linked"), type_, on_lanes), other.copies).name] = code
    return next(name for name in copies if copies[name] == code)


def move(t: Context, variable: Any, value: Any, moves: Group) -> None:
    def assign(target: str, code: str) -> None:
        t.emit(Assign(target, code, code))

    if value is UNSET or not isinstance(variable, (Value, Other, Maybe)):
        return
    was_over = t.is_over
    with t.inside(moves.body):
        if isinstance(variable, Other):
            assign(variable.exists.code, t.lift(value is not None and value.exists).code)
            if value is not None:
                code = neighbour_of(t, value)
                found = f"halo::Found<{t.names.of(value.kinds[0])}>({code})"
                assign(variable.code[2:-1], code[2:-1] if code.startswith("(*") else found)
        elif isinstance(variable, Maybe):
            assign(variable.exists.code, t.lift(getattr(value, "exists", value is not None)).code)
            if value is not None:
                move(t, variable.value, value.value if isinstance(value, Maybe) else value, t.emit(Group()))
        elif variable.type is int:
            assign(variable.code, integers.held_as(t, t.lift(value), variable.whole).code)
        else:
            assign(
                variable.code,
                (arithmetic.real(t, value, float) if variable.type is float else t.lift(value)).code,
            )
    t.is_over = was_over


def branch(t: Context, condition: Any, yes: Callable[[], Any], no: Callable[[], Any]) -> Any:
    """Translates each of the two, which may give a value."""
    if is_static(condition):
        return yes() if condition else no()
    frame, declarations = t.frame, t.emit(Group())
    names, assigned, statement = frame.names, t.assigned, t.emit(If(condition.code, condition.varies, [], []))
    edges: list[Edge] = []
    for run, body in ((yes, statement.yes), (no, statement.no)):
        frame.names, t.assigned = dict(names), assigned
        if body is statement.no and not edges:
            t.is_over = False
            return run()  # the first has left, so this needs no scope of its own
        with t.inside(body):
            result = run()
            edges += [] if t.is_over else [edge(t, result)]
    frame.names = join(t, edges, declarations)
    return t.usable(frame.names.pop(RESULT))


def choose(t: Context, choice: Choice, use: Callable[[Any], Any], first: int = 0, end: int = 0) -> Any:
    """Translates `use` for each option, and runs one of them."""
    end = end or len(choice.options)
    if first + 1 == end:
        return use(choice.options[first])
    middle = (first + end) // 2
    is_below = integers.compare(t, "<", choice.index, middle)
    return branch(
        t,
        is_below,
        lambda: choose(t, choice, use, first, middle),
        lambda: choose(t, choice, use, middle, end),
    )


@contextmanager
def block(t: Context, only: Sequence[str] = ()) -> Iterator[Target]:
    """Statements that `leave` can end early. Afterwards the frame has the names that hold on all paths."""
    declarations, target = t.emit(Group()), Target(t.fresh("end"))
    statement = t.emit(Block(target.label, []))
    with t.inside(statement.body):
        yield target
        has_exits = bool(target.edges)
        target.edges += [] if t.is_over else [edge(t)]
    if not has_exits:
        t.body[-1:] = statement.body
    t.frame.names = join(t, target.edges, declarations, only)
