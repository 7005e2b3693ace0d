"""The user's records and enums, as C++ types."""

from __future__ import annotations

from abc import ABC
from typing import Any, Generic

from halosim.lang.binding import CPP_NAMES
from halosim.lang.fields import (
    Declared,
    LinkTo,
    ListOf,
    Whole,
    fields_of,
    is_enum,
    is_record,
    refuse_class,
    special_method_of,
)
from halosim.lang.records import stored
from halosim.lang.translator.constants import flaw_of_class
from halosim.lang.translator.context import Context

YOURS_TO_DEFINE = ("step", "setup", "populate", "kinds", "on_lanes", "_origin")


def check_class(t: Context, cls: type[Declared]) -> None:
    """Refuses what would mean one thing to CPython and another in C++. Also keeps the class's text."""
    if cls in CPP_NAMES:
        return
    if any(base in CPP_NAMES for base in cls.__mro__):
        refuse_class(cls, "", "a class cannot derive from one of a library: make that a field of it")
    if flaw := flaw_of_class(cls):
        refuse_class(cls, "", flaw)
    if method := special_method_of(cls):
        refuse_class(cls, method, f"a model's class cannot have {method}: use defaults and plain methods")
    taken = {name for base in cls.__mro__ if base.__module__.startswith("halosim.") for name in vars(base)}
    for base in cls.__mro__[:-1]:
        if not base.__module__.startswith("halosim.") and base not in (ABC, Generic):
            t.sources.add_class(getattr(base, "_origin", cls._origin))
            for name in vars(base):
                if name in taken and not name.startswith("__") and name not in YOURS_TO_DEFINE:
                    refuse_class(cls, name, f"halo uses the name `{name}` itself: choose another")
    for name, field in fields_of(cls).items() if is_record(cls) else ():
        type_ = field.type
        while isinstance(type_, ListOf):
            type_ = type_.item
        if isinstance(type_, LinkTo) and not set(type_.kinds) <= set(t.names.kinds):
            refuse_class(
                cls, name, f"a Link must name kinds that the model lists: {', '.join(t.names.kinds)}"
            )
        if CPP_NAMES.get(type_, "").endswith(("Cues", "Freedom")):
            refuse_class(cls, name, f"{type_.__name__} cannot be a field: store its numbers")
        if is_record(type_):
            check_class(t, type_)
            if field.is_visible and not any(each.is_visible for each in fields_of(type_).values()):
                refuse_class(cls, name, f"declare some field of {type_.__name__} as Visible too")
        try:
            constant(t, field.type, stored(field.type, field.default))
        except (AttributeError, OverflowError, TypeError, ValueError) as error:
            refuse_class(cls, name, f"give this field a default of its type: {error}")


def constant(t: Context, type_: Any, value: Any) -> str:
    """`value` is as a field of that type holds it."""
    if isinstance(type_, ListOf):
        return f"{{{{{', '.join(constant(t, type_.item, each) for each in value)}}}}}"
    if is_record(type_):
        fields = fields_of(type_).items()
        return f"{{{', '.join(constant(t, field.type, getattr(value, name)) for name, field in fields)}}}"
    code = t.lift(value).code
    return f"{t.names.type(type_)}({code})" if is_enum(type_) or isinstance(type_, Whole) else code


def define(t: Context, type_: Any, defined: dict[Any, str]) -> None:
    """Adds its definition, after those of its fields' types."""
    if type_ in CPP_NAMES:
        return
    if isinstance(type_, ListOf):
        define(t, type_.item, defined)
    elif is_enum(type_):
        values = ", ".join(f"{t.names.of(each.name)} = {each.value}" for each in type_)
        defined[type_] = f"enum class {t.names.of(type_)} : uint8_t {{ {values} }};"
    elif is_record(type_) and type_ not in defined:
        check_class(t, type_)
        fields, lines = fields_of(type_), [f"struct {t.names.of(type_)} {{"]
        for name, field in fields.items():
            define(t, field.type, defined)
            value = constant(t, field.type, stored(field.type, field.default))
            lines.append(f"  {t.names.type(field.type)} {t.names.of(name)} = {value};")
        for macro, is_visible in (("HALO_VISIBLE", True), ("HALO_PRIVATE", False)):
            names = [t.names.of(name) for name, field in fields.items() if field.is_visible == is_visible]
            if names or not is_visible:
                lines.append(f"  {macro}({', '.join(names)})")
        defined[type_] = "\n".join([*lines, "};"])
