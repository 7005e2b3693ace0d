"""Writes the C++ through which CPython calls the cell library: library.hpp, and a function for each call."""

from __future__ import annotations

import collections.abc
import dataclasses
import functools
import inspect
import typing
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from halosim.lang.agent import Agent
from halosim.lang.binding import CPP_NAMES, LIBRARY, hints_of, owner_of
from halosim.lang.fields import fields_of, is_enum, is_record
from halosim.lang.model import Plot
from halosim.lang.numbers import Vec3
from halosim.lang.records import Message
from halosim.lang.substances import Substance
from halosim.lang.world import World

PREFIX = "halo::cell::"
TYPES = {
    bool: "bool",
    int: "int",
    float: "double",
    Vec3: "halo::Vec3",
    Substance: "halo::Substance",
    None: "void",
}


def members_of(cls: type) -> dict[str, Any]:
    if is_record(cls):
        return {name: field.type for name, field in fields_of(cls).items()}
    return {each.name: hints_of(cls)[each.name] for each in dataclasses.fields(cls)}


def arguments_of(function: Any) -> dict[str, Any]:
    """The type of each. Of several, the first will do."""
    hints = {"self": owner_of(function), **hints_of(function)}
    found = {name: hints[name] for name in inspect.signature(function).parameters}
    found = {name: hint[0] if isinstance(hint, tuple) else hint for name, hint in found.items()}
    return {
        name: getattr(hint, "__origin__", hint) if hasattr(hint, "__metadata__") else hint
        for name, hint in found.items()
    }


def is_kind(hint: Any) -> bool:
    return (typing.get_origin(hint) or hint) is type


def is_function(hint: Any) -> bool:
    return typing.get_origin(hint) is collections.abc.Callable


def name_in_program(function: Any, count: int) -> str:
    """For a call with so many arguments."""
    return f"{function.__qualname__.replace('.', '_')}_{count}"


def cpp_type(hint: Any) -> str:
    return "halo::Neighbour<Any>" if isinstance(hint, typing.TypeVar) else CPP_NAMES.get(hint) or TYPES[hint]


def entry_point(function: Any, arguments: dict[str, Any]) -> Iterator[str]:
    entry, kinds, given, last = LIBRARY[function], [], [], []
    yield f"FOR_PYTHON({name_in_program(function, len(arguments))}) {{ Call call(in, answer);"
    for name, hint in arguments.items():
        if is_kind(hint):
            kinds.append("Ball" if entry.gives_copy else "Any")
            yield "carry(in, halo::detail::index_of<Any>);"
            continue
        given.append(name)
        if hint is Agent:
            yield f"halo::Agent<Any> {name}(in, call);"
            yield from (f"call.lend(any.{each});" for each in entry.needs)
            last.append(f"{name}.tell_draws();")
        elif hint in (World, Plot):
            yield f"Lent{hint.__name__} {name}(in);"
            last += [f"{name}.tell(call);"] * (hint is World)
        elif is_function(hint):
            gives = typing.get_args(hint)[1]
            asks = "ask" if gives in (None, type(None)) else f"get<{cpp_type(gives)}>"
            yield f'const auto {name} = [&](auto... given) {{ return call.{asks}("{name}", given...); }};'
        elif name in entry.changes:
            yield f"auto& {name} = call.lend<{cpp_type(hint)}>();"
        else:
            yield f"auto {name} = take<{cpp_type(hint)}>(in);"
    owner = owner_of(function)
    start = f"{given.pop(0)}." if "self" in arguments else f"{CPP_NAMES[owner]}::" if owner else PREFIX
    template = f"<{', '.join(kinds)}>" if kinds else ""
    code = f"{start}{entry.cpp_name or function.__name__}{template}({', '.join(given)})"
    has_result = hints_of(function)["return"] is not None and not entry.gives_copy
    yield f"const auto result = {code};" if has_result else f"{code};"
    yield from last
    yield f'call.ask("result"{", result" * has_result}{", self" * entry.gives_copy}); }}'


@functools.cache
def program() -> str:
    lines, classes = [Path(__file__).with_name("library.hpp").read_text()], CPP_NAMES.items()
    for cls, name in ((cls, name) for cls, name in classes if name.startswith(PREFIX) and not is_enum(cls)):
        members = " ".join(f"carry(wire, value.{each});" for each in members_of(cls))
        lines.append(f"void carry(auto& wire, {name}& value) {{ {members} }}")
        lines.append(f'FOR_PYTHON(default_{cls.__name__}) {{ ask(answer, "result", {name}{{}}); }}')
        if issubclass(cls, Message):
            lines.append(f'template <> const char* name_of<{name}> = "{cls.__name__}";')
    for function in (each for each in LIBRARY if each.__module__.endswith(".cell")):
        arguments = arguments_of(function)
        lines += entry_point(function, arguments)
        if inspect.unwrap(function).__defaults__ == (None,):
            lines += entry_point(function, dict(list(arguments.items())[:-1]))
    return "\n".join(lines)
