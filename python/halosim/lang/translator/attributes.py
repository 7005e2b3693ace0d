"""What follows a dot."""

from __future__ import annotations

import enum
import inspect
import types
from collections import namedtuple
from dataclasses import replace
from typing import Any

from halosim.lang.agent import Sum
from halosim.lang.binding import CPP_NAMES, Handle, hints_of
from halosim.lang.fields import I32, I64, Id, ListOf, fields_of, is_record
from halosim.lang.model import Site, parameters_of
from halosim.lang.numbers import Vec3
from halosim.lang.translator import (
    arithmetic,
    bindings,
    calls,
    constants,
    containers,
    integers,
    libraries,
    paths,
    places,
)
from halosim.lang.translator.code import Assign
from halosim.lang.translator.context import Context, Phase
from halosim.lang.translator.cpp import HandleOf, ascii_word
from halosim.lang.translator.values import (
    NUMBERS,
    VECTORS,
    Choice,
    Dictionary,
    List,
    Method,
    Numpy,
    Other,
    Place,
    Receiver,
    Rows,
    Super,
    Unusable,
    Value,
    describe,
    is_static,
    numpy_of,
    type_of,
)
from halosim.lang.triggers import Trigger
from halosim.lang.world import Box, World

ONLY_SETUP = "only setup may change the model, since rules run on many machines at once: use a field"
ABSENT = object()
# These descriptors only read what is stored: in a slot, and in a named tuple.
SLOTS = (types.MemberDescriptorType, type(vars(namedtuple("Pair", "first"))["first"]))


def constant(t: Context, value: Any) -> Any:
    """One from outside the function."""
    found = constants.frozen(value)
    return t.refuse(found.reason) if isinstance(found, Unusable) else found


def refuse_private(t: Context, name: str) -> None:
    if name.startswith("__") and not name.endswith("__"):
        t.refuse(f"Python gives `{name}` another name in each class: begin it with one underscore")


def attribute(t: Context, owner: Any, name: str) -> Any:
    refuse_private(t, name)
    owner = arithmetic.definite(t, owner)
    if isinstance(owner, Dictionary) and name in ("get", "items", "keys", "values"):
        return Method(getattr(dict, name), owner)
    if isinstance(owner, Choice):
        return containers.chosen(t, owner, lambda each: attribute(t, each, name))
    if isinstance(owner, Other):
        return of_other(t, owner, name)
    if isinstance(owner, Place) and name in owner.extras:
        return t.let(owner.extras[name].code, owner.extras[name].type, varies=True, lanes=owner.on_lanes)
    if isinstance(owner, Place) and is_record(owner.type):
        if name in fields_of(owner.type) or not hasattr(owner.type, name):
            return places.load(t, places.field(t, owner, name))
        return of_class(t, owner, owner.type, name)
    if isinstance(owner, Receiver):
        return of_receiver(t, owner, name)
    if isinstance(owner, Super):
        return of_class(t, owner.receiver, owner.cls, name, after=owner.after)
    if isinstance(owner, Value):
        return of_value(t, owner, name)
    return of_constant(t, owner, name)


def of_class(t: Context, owner: Any, cls: type, name: str, after: type | None = None) -> Any:
    """`cls` is the owner's own class. super() looks only among its bases that come `after` another."""
    bases = cls.__mro__[cls.__mro__.index(after) + 1 if after else 0 :]
    found: Any = next((vars(each)[name] for each in bases if name in vars(each)), ABSENT)
    if found is ABSENT or name.startswith("__") or name in ("_turn", "_origin", "_is_record"):
        t.refuse(f"AttributeError: {cls.__name__} has no `{name}`")
    if type(found) is property and found.fget:
        return calls.call(t, Method(found.fget, owner), (), {})
    if type(found) in (staticmethod, classmethod):
        return found.__func__ if isinstance(found, staticmethod) else Method(found.__func__, cls)
    if isinstance(found, types.FunctionType):
        return Method(found, owner)
    if hasattr(type(found), "__get__"):
        t.refuse(f"`{name}` is a {type(found).__name__}: make it a plain method or property")
    return constant(t, found)


def of_constant(t: Context, owner: Any, name: str) -> Any:
    """Only what is stored is read, so that no code of the user's runs now instead of in the model."""
    if type_of(owner) is tuple:
        t.refuse(f"in a model a list has no `{name}`, and cannot change: make a new one, or use a field")
    is_module = isinstance(owner, types.ModuleType)
    found = inspect.getattr_static(owner, name, ABSENT) if is_static(owner) else ABSENT
    if found is ABSENT and not (is_module and hasattr(owner, name)):
        t.refuse(f"AttributeError: {describe(owner)} has no `{name}`")
    is_stored = (
        isinstance(owner, (types.ModuleType, type))
        or type(found) in SLOTS
        or (isinstance(owner, enum.Enum) and name in ("name", "value"))
        or getattr(owner, "__dict__", {}).get(name, ABSENT) is found
    )
    if isinstance(owner, type) and type(found).__module__ not in ("builtins", "enum", "types"):
        return of_class(t, owner, owner, name)
    return constant(t, getattr(owner, name)) if is_stored else of_class(t, owner, type(owner), name)


def of_value(t: Context, owner: Value, name: str) -> Any:
    if owner.type in VECTORS and name in ("x", "y", "z"):
        return t.let(f"{owner.code}.{name}", owner.type.real, owner)
    if owner.type is Sum and name == "count":
        return t.let(f"fn::convert<int32_t>({owner.code}.count)", int, owner, low=0, high=I32.high)
    if owner.type is Sum and name in ("vector", "number"):
        return t.let(f"{owner.code}.{name}", Vec3 if name == "vector" else float, owner)
    if (owner.type, name) in ((Box, "low"), (Box, "high"), (Site, "position")):
        return t.let(f"{owner.code}.{name}", Vec3, owner)
    if owner.type is Site and name == "index":
        return tuple(
            t.let(f"{owner.code}.index[{axis}]", int, owner, low=-(2**40), high=2**40) for axis in range(3)
        )
    if libraries.is_settings(owner.type) and name in owner.type.__annotations__:
        return libraries.setting(t, owner, name)
    if owner.type is Trigger or owner.type in CPP_NAMES:
        return of_class(t, owner, owner.type, name)
    if owner.type is int and owner.tag and name == "value":
        return replace(owner, tag=None)
    if owner.type is int and hasattr(owner.tag, name):
        t.refuse("of an enum that varies a model can read only `value`: use a dictionary, as in RATES[stage]")
    t.refuse(f"AttributeError: in a model, {describe(owner)} has no `{name}`")


def of_other(t: Context, other: Other, name: str) -> Any:
    t.check(arithmetic.negation(t, other.exists), f"AttributeError: None has no `{name}`: test it first")
    own = {"id": Id, "offset": Vec3, "distance": float, "position": Vec3}
    if name in own:
        if other.follow and name != "position":
            code = paths.copy_from_link(t, other, f"end.{name}()", t.names.type(own[name]))
            return t.let(code, own[name], varies=True)
        return t.let(f"{paths.neighbour_of(t, other)}.{name}()", own[name], varies=True, lanes=False)
    if len(other.kinds) == 1 and name not in fields_of(other.kinds[0]) and hasattr(other.kinds[0], name):
        return of_class(t, other, other.kinds[0], name)
    shown = Place(
        f"(*{other.code}.operator->())", None, places.NOT_YOURS, only_visible=True, scope=other.scope
    )
    found = [places.field(t, replace(shown, type=kind), name) for kind in other.kinds]
    if len({each.type for each in found}) > 1:
        t.refuse(f"give `{name}` one type in all the kinds that the link may lead to")
    if not other.follow:
        return places.load(t, replace(found[0], on_lanes=False))
    member, on_lanes = t.names.of(name), not places.has_links(found[0].type)
    on_lanes &= not isinstance(found[0].type, ListOf)
    type_ = f"decltype(halo::Visible<{t.names.of(other.kinds[0])}>::{member})"
    code = paths.copy_from_link(t, other, f"end->{member}", type_, on_lanes)
    return places.load(t, replace(found[0], code=code, on_lanes=on_lanes))


def of_receiver(t: Context, owner: Receiver, name: str) -> Any:
    def loaded(member: Any) -> Any:
        if isinstance(member, Dictionary):
            return Dictionary({key: loaded(each) for key, each in member.entries.items()})
        if isinstance(member, tuple):
            return type(member)(map(loaded, member))
        return member if isinstance(member, Rows) else places.load(t, member)

    if owner.type is World and t.phase is not Phase.setup:
        t.refuse("only setup itself may use the world: store what you need in the model")
    if owner.type is World and name in World.__annotations__:
        if name not in ("size", "radius", "longest_move", "plot_side"):
            t.refuse(f"world.{name} can be set but not read: keep it in a variable")
        return t.let(f"world.{name}", Vec3 if name == "size" else float)
    if owner.type is t.model and name == "steps":
        if t.phase is not Phase.rule:
            t.refuse("only a rule can read the number of the step")
        return t.let("fn::convert<int64_t>(self.step())", int, low=0, high=2**53, whole=I64)
    if owner.type is t.model and name in t.assigned:
        return loaded(t.members[name])
    if owner.type is t.model and not hasattr(t.model, name):
        t.refuse(
            f"the model has no `{name}` on some path to here: make it a parameter, or set it in setup first"
        )
    return of_class(t, owner, owner.type, name)


def new_member(t: Context, name: str, type_: Any) -> Place:
    identifier = f"m{len(t.member_types)}_{ascii_word(name)}".rstrip("_")
    t.member_types[identifier] = type_
    return Place(f"this->{identifier}", type_, varies=False)


def member_type(t: Context, value: Any) -> Any:
    type_ = type_of(value)
    if getattr(value, "may_be_int", False):
        t.refuse(arithmetic.AMBIGUOUS)
    if type_ is int:
        return t.lift(value).tag or I64
    if (
        type_ in (*NUMBERS, *VECTORS)
        or isinstance(type_, HandleOf)
        or libraries.is_settings(type_)
        or Handle in getattr(type_, "__mro__", ())
    ):
        return type_
    t.refuse(
        f"setup can store only numbers, vectors and handles: make {describe(value)} a method or a constant"
    )


def stored_member(t: Context, name: str, member: Any, value: Any) -> Any:
    if type_of(value) is tuple and (
        member is None or (isinstance(member, tuple) and len(member) == len(value))
    ):
        sort = List if List in (type(value), type(member)) else tuple
        return sort(stored_member(t, name, member and member[i], each) for i, each in enumerate(value))
    if isinstance(value, Dictionary) and member is None:
        return Dictionary({key: stored_member(t, name, None, each) for key, each in value.entries.items()})
    numpy = Numpy.maybe if name in t.mixed_members else numpy_of(value)
    member = member or replace(new_member(t, name, member_type(t, value)), numpy=numpy)
    if name not in parameters_of(t.model) and getattr(member, "type", None) != member_type(t, value):
        t.refuse(f"`{name}` has held another type: keep to one, as in 0.0 for a float")
    if name not in parameters_of(t.model) and member.numpy is not numpy:
        t.mixed_members.add(name)  # What has read it is translated again.
    places.store(t, member, integers.settled(t, value))
    return member


def set_attribute(t: Context, owner: Receiver, name: str, value: Any) -> None:
    refuse_private(t, name)
    if t.phase is not Phase.setup:
        t.refuse(ONLY_SETUP)
    if owner.type is World:
        if name not in World.__annotations__:
            t.refuse(f"the world has no setting `{name}`. It has {', '.join(World.__annotations__)}")
        code = bindings.argument(t, value, hints_of(World)[name])
        t.emit(Assign(f"world.{name}", code, None))
    elif getattr(parameters_of(t.model).get(name), "is_data", False):
        t.refuse("a table or an image cannot be replaced: use another name")
    elif hasattr(t.model, name) and name not in parameters_of(t.model):
        t.refuse(f"the class has `{name}` already: use another name, or make it a parameter")
    else:
        t.members[name] = stored_member(t, name, t.members.get(name), value)
        t.assigned |= {name}
