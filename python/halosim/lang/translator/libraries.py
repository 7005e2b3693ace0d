"""Calls of halo's C++ libraries, which follow from the annotations of their declarations: see ../cell.py."""

from __future__ import annotations

import collections.abc
import dataclasses
import inspect
import math
import typing
from typing import Any

from halosim.lang.agent import Agent
from halosim.lang.binding import CPP_NAMES, LIBRARY, hints_of, owner_of
from halosim.lang.fields import I32, I64, fields_of, is_record
from halosim.lang.model import Plot
from halosim.lang.translator import arithmetic, bindings, calls, constants, loops, places
from halosim.lang.translator.code import Assign, Check, Declare, InRates, walk
from halosim.lang.translator.context import Context, Phase
from halosim.lang.translator.values import Other, Place, Receiver, Value, is_static
from halosim.lang.world import World


def is_settings(cls: Any) -> bool:
    return cls in CPP_NAMES and dataclasses.is_dataclass(cls)


def initialiser(t: Context, cls: type, given: dict[str, Any]) -> str:
    """Members that Python does not show are the library's own."""
    shown = [each for each in dataclasses.fields(cls) if each.repr]
    if not set(given) <= {each.name for each in shown}:
        t.refuse(f"{cls.__name__}() takes only: {', '.join(each.name for each in shown) or 'nothing'}")
    members = [
        f".{x.name} = {bindings.argument(t, given.get(x.name, x.default), hints_of(cls)[x.name])}"
        for x in shown
    ]
    return f"{CPP_NAMES[cls]}{{{', '.join(members)}}}"


def new_settings(t: Context, cls: type, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    given = bindings.bound_to(t, cls, arguments, keywords).arguments
    code = initialiser(t, cls, given)
    return (
        arithmetic.by_cpython(t, cls, **given)
        if is_static(tuple(given.values()))
        else t.let(code, cls, lanes=False, varies=True)
    )


def settings(t: Context, value: Any) -> Value:
    """Constant ones become a member of the model, so that no rule makes them again and again."""
    if isinstance(value, Value):
        return value
    cls = type(value)
    code = initialiser(
        t,
        cls,
        {x.name: constants.frozen(getattr(value, x.name)) for x in dataclasses.fields(cls) if x.repr},
    )
    name = t.constants.setdefault((CPP_NAMES[cls], code), f"constant{len(t.constants)}")
    return Value(f"this->{name}", cls)


def setting(t: Context, owner: Value, name: str) -> Value:
    hint = hints_of(owner.type)[name]
    if typing.get_origin(hint) is not None or name.endswith("_"):
        t.refuse(f"a model cannot read `{name}` back: keep it in a constant")
    return t.let(f"{owner.code}.{name}", hint, owner, lanes=False)


def record_argument(t: Context, value: Any, hint: Any, is_changed: bool) -> str:
    cls = getattr(hint, "__origin__", hint)
    if not isinstance(value, Place) or value.type is not cls or (value.only_visible and cls is hint):
        t.refuse(f"a whole {cls.__name__} is needed here, such as a field of the agent itself")
    if is_changed and not value.code.startswith(bindings.SELF):
        t.refuse(f"this changes the {cls.__name__}, which must be a field of the agent whose rule is running")
    t.replacements.use(value)
    return value.code


def function_argument(t: Context, value: Any, hint: Any, kinds: list[Any]) -> str:
    takes, gives = typing.get_args(hint)
    name = t.fresh("given")
    given = [
        Other((kinds[0],), name) if isinstance(x, typing.TypeVar) else Value(name, x, True) for x in takes
    ]
    head, is_action = f"[[maybe_unused]] const auto& {name}" * len(takes), gives in (None, type(None))
    made = calls.local_function(
        t, value, head, tuple(given), lambda x: "" if is_action else places.converted(t, x, gives)
    )
    if not is_action:
        calls.refuse_effects(t, made)
    return made.name


def require_fields(t: Context, function: Any, given: dict[str, Any], kinds: list[Any]) -> None:
    """The library finds them by name."""
    for name in LIBRARY[function].needs:
        if CPP_NAMES.get(getattr(fields_of(t.kind).get(name), "type", None)) != f"halo::cell::{name.title()}":
            t.refuse(f"{t.kind.__name__} needs the field `{name}: cell.{name.title()}` for this")
    for kind in kinds if LIBRARY[function].gives_copy else ():
        if not any(name in ("body", "radius") and each.is_visible for name, each in fields_of(kind).items()):
            t.refuse(f"give {kind.__name__} a field `body: Visible[cell.Body]` or `radius: Visible[f32]`")
    if (
        "contact" in given
        and "spring" in given
        and not getattr(fields_of(kinds[0]).get("attachment"), "is_visible", False)
    ):
        t.refuse("with a spring, name first a kind that has a field `attachment: Visible[cell.Attachment]`")


def call(t: Context, function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    entry, owner = LIBRARY[function], owner_of(function)
    hints, bound = {"self": owner, **hints_of(function)}, bindings.bound_to(t, function, arguments, keywords)
    bound.apply_defaults()
    defaults = inspect.signature(function).parameters
    given = {
        name: x for name, x in bound.arguments.items() if x is not None or defaults[name].default is not None
    }
    kinds = [x for name, x in given.items() if (typing.get_origin(hints[name]) or hints[name]) is type]
    template = f"<{', '.join(bindings.searched(t, kind) for kind in kinds)}>" if kinds else ""
    codes, has_effect = list[str](), bool(entry.changes)
    for name, value in given.items():
        hint = bindings.option_for(value, hints[name])
        if hint in (Agent, World, Plot):
            own = {
                Phase.rule: (Agent, bindings.SELF),
                Phase.setup: (World, "world"),
                Phase.populate: (Plot, "plot"),
            }
            if not isinstance(value, (Place, Receiver)) or own.get(t.phase) != (hint, value.code):
                t.refuse(f"`{name}` must be the {hint.__name__.lower()} that halo has given this call")
            codes, has_effect = [*codes, value.code.strip("(*)")], True
        elif isinstance(hint, typing.TypeVar):
            codes.append(bindings.existing_neighbour(t, value))
        elif typing.get_origin(hint) is collections.abc.Callable:
            codes.append(function_argument(t, value, hint, kinds))
        elif is_record(getattr(hint, "__origin__", hint)):
            codes.append(record_argument(t, value, hint, name in entry.changes))
        elif (typing.get_origin(hint) or hint) is not type:
            codes.append(bindings.argument(t, value, hint))
    require_fields(t, function, given, kinds)
    t.messages.update(entry.messages)
    if entry.gives_copy:
        codes[0] = (copy := t.let(codes[0], owner, lanes=False, varies=True)).code
    start = f"{codes.pop(0)}." if "self" in given else f"{CPP_NAMES[owner]}::" if owner else "halo::cell::"
    code = f"{start}{entry.cpp_name or function.__name__}{template}({', '.join(codes)})"
    result = result_of(t, code, None if entry.gives_copy else hints["return"], kinds, has_effect)
    return copy if entry.gives_copy else result


def result_of(t: Context, code: str, hint: Any, kinds: list[Any], has_effect: bool) -> Any:
    is_whole = typing.get_origin(hint) is typing.Annotated
    facts: dict[str, Any] = {"low": 0, "high": I32.high} if is_whole else {}
    made = t.let(
        code, int if is_whole else hint, lanes=False, varies=True, effect=has_effect, throws=True, **facts
    )
    if isinstance(hint, tuple):
        return bindings.found_neighbour(t, kinds[0], made)
    if typing.get_origin(hint) is tuple:
        bounds: dict[str, Any] = {"low": 0, "high": 2**40, "whole": I64}
        return tuple(t.let(f"{made.code}[{axis}]", int, made, **bounds) for axis in range(3))
    if is_record(hint):
        variable = t.emit(Declare(t.fresh(hint.__name__), CPP_NAMES[hint], False), t.records).name
        t.emit(Assign(variable, made.code, None))
        return Place(variable, hint, on_lanes=False, function=t.records)
    return None if hint is None else made


def integrate(
    t: Context,
    start: Any,
    duration: Any,
    rates: Any,
    *,
    bounds: Any = None,
    relative: Any = 1e-5,
    absolute: Any = 1e-9,
) -> tuple[Value, ...]:
    def reals(values: Any) -> str:
        return ", ".join(arithmetic.real(t, each, float).code for each in values)

    def as_state(values: Any) -> str:
        if len(found := loops.unpacked(t, values)) != count:
            t.refuse(f"there are {count} variables, so give as many rates, and not {len(found)}")
        return f"{type_}{{{reals(found)}}}"

    count = len(loops.readers(t, start)) or t.refuse("integrate() needs at least one variable")
    type_, at = f"std::array<double, {count}>", t.fresh("at")
    state = t.let(as_state(start), "state", lanes=False, varies=True)
    ends = [loops.unpacked(t, pair) for pair in (() if bounds is None else loops.unpacked(t, bounds))]
    if bounds is not None and [len(pair) for pair in ends] != [2] * count:
        t.refuse("give `bounds` a pair (lowest, highest) for each variable, with None for no end")
    pairs = [
        reals((-math.inf if low is None else low, math.inf if high is None else high)) for low, high in ends
    ]
    limits = f"std::array{{{', '.join(f'halo::Bounds{{{pair}}}' for pair in pairs)}}}, " * bool(pairs)
    given = tuple(Value(f"{at}[{index}]", float, True) for index in range(count))
    made = calls.local_function(t, rates, f"[[maybe_unused]] const {type_}& {at}", (given,), as_state)
    calls.refuse_effects(t, made)
    instead = {InRates.gives_nan: f"return py::no_rates<{count}>();", InRates.passes: "{}"}
    for check in (each for each in walk(made.body) if isinstance(each, Check)):
        check.instead = instead.get(check.in_rates, "")
    t.headers.add("ode")
    tolerance = f"halo::Tolerance{{{reals((relative, absolute))}}}"
    code = f"halo::integrate({state.code}, {reals([duration])}, {made.name}, {limits}{tolerance})"
    t.let(code, None, lanes=False, varies=True, throws=True)
    return tuple(t.let(f"{state.code}[{index}]", float, state) for index in range(count))
