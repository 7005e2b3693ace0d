"""Calls of the C++ API. Most follow from the annotations of the Python method: see ../binding.py."""

from __future__ import annotations

import collections.abc
import enum
import inspect
import itertools
import types
import typing
from typing import Any, Callable

from halosim.lang.agent import Agent
from halosim.lang.binding import BINDINGS, hints_of
from halosim.lang.draws import Random
from halosim.lang.fields import I64, Id, LinkTo, Whole, is_record, missed_by_search, stored_type
from halosim.lang.model import Plot
from halosim.lang.numbers import Vec3, Vec3f, f32
from halosim.lang.records import Message
from halosim.lang.substances import Meter, Substance
from halosim.lang.translator import (
    arithmetic,
    calls,
    constants,
    functions,
    integers,
    libraries,
    loops,
    paths,
    places,
)
from halosim.lang.translator.code import Declare, Follow, Group
from halosim.lang.translator.context import Context, Phase
from halosim.lang.translator.cpp import HandleOf, quoted
from halosim.lang.translator.values import (
    NUMBERS,
    VECTORS,
    Closure,
    Inbox,
    Maybe,
    Method,
    Neighbours,
    Other,
    Place,
    Receiver,
    Value,
    describe,
    is_static,
    type_of,
)
from halosim.lang.triggers import Trigger
from halosim.lang.world import Box, EventTable, Subpopulation, Units, World

SELF = "(*self)"


def bound_to(
    t: Context, function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]
) -> inspect.BoundArguments:
    try:
        return inspect.signature(function).bind(*arguments, **keywords)
    except TypeError as error:
        t.refuse(f"{function.__name__}(): {error}")


def option_for(value: Any, hint: Any) -> Any:
    """Of a hint that is `A | B`."""
    options = hint if isinstance(hint, tuple) else (hint,)
    is_function = isinstance(value, (Closure, Method, types.FunctionType))
    wanted = collections.abc.Callable if is_function else type_of(value)
    return next((each for each in options if (typing.get_origin(each) or each) == wanted), options[0])


def optional(t: Context, value: Any) -> str:
    if isinstance(value, Maybe):
        return f"{value.exists.code} ? {optional(t, value.value)} : std::nullopt"
    return f"std::optional<double>({'' if value is None else places.converted(t, value, float)})"


def function_argument(t: Context, function: Any, takes: list[Any], gives: Any) -> str:
    if type_of(function) in NUMBERS:
        t.refuse("a function is needed here, and not a number: write one such as lambda at: 1.0")
    if takes == [Plot]:
        head, plot = "[[maybe_unused]] halo::Plot& plot", Receiver("plot", Plot)
        return calls.callback(t, function, head, (plot,), lambda _: "", Phase.populate).name
    given = tuple(
        Value(t.fresh("given"), each, True)
        if each in (float, Vec3)
        else Value(t.fresh("steps"), int, True, 0, 2**53)
        for each in takes
    )
    head = ", ".join(
        f"[[maybe_unused]] {t.names.type(I64 if x.type is int else x.type)} {x.code}" for x in given
    )
    return calls.callback(
        t,
        function,
        head,
        given,
        lambda x: places.converted(t, x, float) if gives is float else optional(t, x),
    ).name


def argument(t: Context, value: Any, hint: Any) -> str:
    """The C++ for a value that the API takes as `hint`."""
    hint = option_for(value, hint)
    if typing.get_origin(hint) is typing.Union:  # PerAxis
        hint = typing.get_args(hint)[0]
        if isinstance(value, tuple) and len(value) == 3:
            return f"{{{', '.join(argument(t, each, hint) for each in value)}}}"
    if typing.get_origin(hint) is collections.abc.Callable:
        return function_argument(t, value, *typing.get_args(hint))
    if typing.get_origin(hint) in (collections.abc.Sequence, tuple):
        items, hints = loops.unpacked(t, value), typing.get_args(hint)
        if len(hints) not in (1, len(items)):
            t.refuse(f"{len(hints)} values are needed here, and not {len(items)}")
        return f"{{{', '.join(argument(t, *each) for each in zip(items, itertools.cycle(hints)))}}}"
    if hint is Units and isinstance(value, Units):
        value = functions.units(t, *constants.frozen(tuple(vars(value).values())))
    if hint is str and isinstance(value, str):
        return quoted(value)
    if hint is Box and isinstance(value, Box):
        value = functions.box(t, value.low, value.high)
    if isinstance(hint, enum.EnumMeta) and isinstance(value, hint):
        return f"halo::{hint.__name__}::{getattr(value, 'name', '')}"
    return places.converted(
        t, value, stored_type(hint) if typing.get_origin(hint) is typing.Annotated else hint
    )


def call(t: Context, function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    name, signature = function.__name__, inspect.signature(function)
    bound = bound_to(t, function, arguments, keywords)
    owner, *_ = bound.args
    if type_of(owner) is Trigger:
        is_allowed = t.phase is Phase.setup and isinstance(owner, Value)
    else:
        own = {Phase.rule: SELF, Phase.populate: "plot", Phase.setup: "world"}.get(t.phase)
        is_allowed = isinstance(owner, (Place, Receiver)) and owner.code == own
    if not (
        is_allowed and function.__qualname__.split(".")[0] in [each.__name__ for each in owner.type.__mro__]
    ):
        t.refuse(
            f"`{name}` belongs to the agent whose rule is running, or in setup to the world: call it on that"
        )
    if function in SPECIAL:
        return SPECIAL[function](t, *arguments[1:], **keywords)
    if function is Random.uniform and len(bound.arguments) == 2:
        t.refuse("uniform() takes both ends of the range, or neither")
    given = dict(list(bound.arguments.items())[1:])
    if given.get("meter") is not None:
        return metered(t, name, **given)
    hints, binding = hints_of(function), BINDINGS[function]
    if any(each.kind is each.KEYWORD_ONLY for each in signature.parameters.values()):
        settings = [
            f".{n} = {argument(t, value, hints[n])}" for n, value in given.items() if value is not None
        ]
        text = f"{{{', '.join(settings)}}}"
    else:
        if given:
            bound.apply_defaults()
        text = ", ".join(
            argument(t, value, hints[n]) for n, value in list(bound.arguments.items())[1:] if n != "meter"
        )
    result, facts = None if "meter" in hints else hints["return"], dict[str, Any]()
    if typing.get_origin(result) is typing.Annotated:
        whole: Whole = stored_type(result)
        result, facts = int, {"low": whole.low, "high": whole.high, "whole": whole}
        if function in (Random.pick, Plot.share, Plot.share_before):
            most = integers.integer(t, *given.values()).high
            facts["high"] = min(max(most - (function is Random.pick), 0), whole.high)
    code, has_effect = f"{owner.code.strip('(*)')}.{name}({text})", not binding.only_reads
    varies = not binding.is_same_for_all or any(getattr(each, "varies", False) for each in given.values())
    on_lanes = binding.on_lanes and not (binding.is_same_for_all and varies)
    facts.update(
        lanes=on_lanes, effect=has_effect and not binding.may_only_fail, throws=has_effect, varies=varies
    )
    made = t.let(code, result, **facts)
    return None if result is None else made


def metered(t: Context, name: str, substance: Any, meter: Any, **rates: Any) -> Value:
    codes = [
        places.converted(t, substance, Substance),
        *(places.converted(t, x, float) for x in rates.values()),
    ]
    codes.append(libraries.record_argument(t, meter, Meter, is_changed=True))
    return t.let(
        f"self.{name}({', '.join(codes)})", float, lanes=False, effect=True, throws=True, varies=True
    )


def reaction(t: Context, law: Any = None, **given: Any) -> None:
    hints = hints_of(World.reaction)
    settings = [f".{name} = {argument(t, given[name], hints[name])}" for name in hints if name in given]
    if law is not None:
        name = t.fresh("levels")
        levels = [
            Value(f"{name}[{i}]", float, True)
            for i in range(len(loops.readers(t, given.get("reactants", ()))))
        ]
        head = f"[[maybe_unused]] std::span<const double> {name}"
        made = calls.callback(t, law, head, tuple(levels), lambda speed: places.converted(t, speed, float))
        settings.append(f".law = {made.name}")
    t.let(f"world.reaction({{{', '.join(settings)}}})", None, effect=True)


def steps_since(t: Context, trigger: Any) -> Maybe:
    found = t.let(f"self.steps_since({places.converted(t, trigger, Trigger)})", "optional")
    steps = t.let(f"fn::convert<int64_t>({found.code}.value_or(0))", int, low=0, high=2**53, whole=I64)
    return Maybe(t.let(f"{found.code}.has_value()", bool), steps, t.body)


def listed(t: Context, kind: Any) -> str:
    """The identifier of one of the model's kinds."""
    if not (isinstance(kind, type) and kind in t.model.kinds):
        name = getattr(kind, "__name__", "this")
        t.refuse(
            f"{name} has been defined again since the model listed it: run the model's definition again too"
            if name in t.names.kinds
            else f"one of the model's `kinds` is needed here, and not {name}"
        )
    return t.names.of(kind)


def searched(t: Context, kind: Any) -> str:
    """The same, for a kind whose agents halo is to find."""
    identifier = listed(t, kind)
    if missed := missed_by_search(kind, t.model.kinds):
        t.refuse(missed)
    return identifier


def neighbours(t: Context, kind: Any = None, within: Any = None) -> Neighbours:
    reach = [] if within is None else [arithmetic.real(t, within, float)]
    if isinstance(kind, Value) and getattr(kind.type, "template", None) is Subpopulation:
        kind, text = kind.type.argument, f"neighbours({', '.join(each.code for each in [kind, *reach])})"
    else:
        kind = kind or t.kind
        text = f"template neighbours<{searched(t, kind)}>({', '.join(each.code for each in reach)})"
    varies = any(each.varies for each in reach)
    # Lanes have no list, and would check the range only if they came to count its items.
    lanes = (
        "0" if within is None else False if varies else f"py::checked_range({reach[0].code}, this->radius)"
    )
    plain = t.let(f"self.{text}", "neighbours", lanes=lanes, varies=True, throws=True)
    return Neighbours(kind, plain.code, None if varies else f"self.{text}", t.body)


def find(t: Context, kind: Any, id: Any) -> Other:
    code = f"self.find<{searched(t, kind)}>({places.converted(t, id, Id)})"
    return found_neighbour(t, kind, t.let(code, "neighbour", lanes=False, varies=True))


def found_neighbour(t: Context, kind: Any, found: Value) -> Other:
    return Other((kind,), f"(*{found.code})", t.let(f"{found.code}.has_value()", bool, found), scope=t.body)


def follow(t: Context, link: Any) -> Other:
    if not isinstance(getattr(link, "tag", None), LinkTo):
        t.refuse('follow() takes a field of type Link["Kind"], as it is read: for any other id use find()')
    copies, exists = t.emit(Group()), t.emit(Declare(t.fresh("is_linked"), "bool")).name
    statement = t.emit(Follow(link.code, {exists: "true"}))
    kinds = tuple(t.names.kinds[name] for name in link.tag.kinds)
    return Other(kinds, "", Value(exists, bool, True, scope=t.body), statement, copies, t.body)


def add_message(t: Context, type_: Any) -> None:
    if not (isinstance(type_, type) and issubclass(type_, Message)):
        t.refuse("a class that derives from Message is needed here")
    t.messages.add(type_)


def messages(t: Context, type_: Any) -> Inbox:
    add_message(t, type_)
    t.inboxes.setdefault(type_, t.traceback())
    return Inbox(type_)


def whole_record(t: Context, record: Any) -> Place:
    if not (isinstance(record, Place) and is_record(record.type)) or record.only_visible:
        t.refuse(
            f"an agent, a message or a row that this rule has made is needed here, and not {describe(record)}"
        )
    t.replacements.use(record)
    return record


def existing_neighbour(t: Context, other: Any) -> str:
    if not isinstance(other, Other):
        t.refuse(f"a neighbour is needed here, and not {describe(other)}: use self.find(Kind, id)")
    t.check(arithmetic.negation(t, other.exists), "AttributeError: this neighbour is None: test it first")
    return paths.neighbour_of(t, other)


def send(t: Context, to: Any, message: Any) -> None:
    add_message(t, whole_record(t, message).type)
    t.let(
        f"self.send({existing_neighbour(t, to)}, {message.code})", None, lanes=False, effect=True, throws=True
    )


def birth(t: Context, member: str, agent: Any, where: Any) -> Value:
    listed(t, whole_record(t, agent).type)
    code = f"{member}({agent.code}, {places.converted(t, where, Vec3)})"
    return t.let(code, Id, lanes=False, effect=True, throws=True, varies=True)


def shown(code: str, kind: type, **extras: Value) -> Place:
    return Place(code, kind, "this function cannot change an agent", extras=extras, only_visible=True)


def add_term(
    t: Context,
    sum: Any,
    kind: Any,
    other_kind: Any,
    term: Any,
    real: Any = float,
    within: Any = None,
    **how: Any,
) -> None:
    def convert(result: Any) -> str:
        is_whole = type_of(result) in (int, bool)
        if type_of(result) not in (*NUMBERS, *VECTORS):
            t.refuse(f"a term must give a number or a vector, and not {describe(result)}")
        return (arithmetic.real(t, result, float) if is_whole else t.lift(result)).code

    in_contact = how.get("in_contact", False)
    if real not in (float, f32) or not is_static(in_contact):
        t.refuse("give real=float or real=f32, and in_contact=True or False")
    pair = f"{searched(t, kind)}, {searched(t, other_kind)}, {t.names.type(real)}"
    me = shown("pair.self", kind, id=Value("pair.self_id", Id))
    other = shown(
        "pair.other", other_kind, id=Value("pair.other_id", Id), distance=Value("pair.distance", real)
    )
    other.extras["offset"] = Value("pair.offset", Vec3f if real is f32 else Vec3)
    if in_contact and within is None:
        t.refuse("in_contact needs `within`: no two agents touch if they are that far apart")
    codes = [places.converted(t, sum, hints_of(World.pair_sum)["return"])]
    function = calls.callback(
        t, term, f"[[maybe_unused]] const halo::Pair<{pair}>& pair", (me, other), convert
    )
    function.pair, codes = pair, [*codes, function.name]
    if within is not None:
        codes.append(
            f"{'halo::in_contact_within' * bool(in_contact)}({arithmetic.real(t, within, float).code})"
        )
    t.let(f"world.add_term({', '.join(codes)})", None, effect=True, throws=True)


def of_visible(t: Context, member: str, kind: Any, function: Any, gives: Any, handle: Any = None) -> Value:
    head = f"[[maybe_unused]] const halo::Visible<{listed(t, kind)}>& agent"
    made = calls.callback(t, function, head, (shown("agent", kind),), lambda x: places.converted(t, x, gives))
    return t.let(f"world.{member}<{listed(t, kind)}>({made.name})", handle, effect=True)


def longest_link(t: Context, kind: Any, length: Any) -> None:
    t.let(f"world.longest_link<{listed(t, kind)}>({places.converted(t, length, float)})", None, effect=True)


def allow_long_moves(t: Context, kind: Any, distance: Any, trigger: Any = None) -> None:
    codes = [
        places.converted(t, distance, float),
        *([places.converted(t, trigger, Trigger)] if trigger else []),
    ]
    t.let(f"world.allow_long_moves<{listed(t, kind)}>({', '.join(codes)})", None, effect=True)


def table(t: Context, row: Any, name: Any) -> Value:
    if not is_record(row):
        t.refuse("a class that derives from Record is needed here")
    code = f"world.table<{t.names.of(row)}>({argument(t, name, str)})"
    return t.let(code, HandleOf(EventTable, row), effect=True)


def record(t: Context, table: Any, row: Any) -> None:
    if type_of(table) != HandleOf(EventTable, whole_record(t, row).type):
        t.refuse(f"record() takes what world.table({row.type.__name__}, name) has made, and then the row")
    t.let(f"self.record({table.code}, {row.code})", None, lanes=False, effect=True, throws=True)


def subpopulation(t: Context, kind: Any, test: Any) -> Value:
    searched(t, kind)
    return of_visible(t, "subpopulation", kind, test, bool, HandleOf(Subpopulation, kind))


def extent(t: Context, kind: Any, function: Any) -> None:
    of_visible(t, "extent", kind, function, f32)


SPECIAL: dict[Any, Callable[..., Any]] = {
    Agent.find: find,
    Agent.follow: follow,
    Agent.give_birth: lambda t, child, offset=(0, 0, 0): birth(t, "self.give_birth", child, offset),
    Agent.give_birth_at: lambda t, child, place: birth(t, "self.give_birth_at", child, place),
    Agent.leave_lanes: lambda t: t.check(True, None),
    Agent.messages: messages,
    vars(Agent)["model"].fget: lambda t: Receiver("this", t.model),
    Agent.neighbours: neighbours,
    Agent.record: record,
    Agent.send: send,
    Agent.steps_since: steps_since,
    Plot.add: lambda t, agent, position: birth(t, "plot.add", agent, position),
    World.add_term: add_term,
    World.allow_long_moves: allow_long_moves,
    World.extent: extent,
    World.longest_link: longest_link,
    World.reaction: reaction,
    World.table: table,
    World.subpopulation: subpopulation,
}
