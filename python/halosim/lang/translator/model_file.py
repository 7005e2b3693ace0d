"""A whole model as one C++ file, which uses only halo's public headers."""

from __future__ import annotations

import hashlib
import re
import sys
import threading
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from halosim.lang.agent import Agent
from halosim.lang.fields import (
    ModelError,
    Whole,
    fields_of,
    is_enum,
    missed_by_search,
    read_classes_anew,
    refuse_class,
)
from halosim.lang.images import Image
from halosim.lang.model import Model, Plot, Table, parameters_of
from halosim.lang.translator import attributes, calls, lanes_form, structs
from halosim.lang.translator.code import Body, Group, tidied
from halosim.lang.translator.context import Context, Phase
from halosim.lang.translator.cpp import quoted, real_literal
from halosim.lang.translator.plain_form import LOCATED, PlainForm, printed
from halosim.lang.translator.values import Place, Receiver, Rows
from halosim.lang.world import World

RECURSION_LIMIT = 10_000  # each level of the user's nesting takes some tens of the translator's
ONE_AT_A_TIME = threading.RLock()  # so that the limit which is put back is the user's


@dataclass(frozen=True)
class Translation:
    name: str
    cpp: str  # it ends with the Python, and depends on no path
    meaning: (
        int  # a hash of the C++, in which the names of files, their lines and their comments do not count
    )
    files: dict[str, str]  # the text of each Python file that went into it
    messages: tuple[type, ...]  # in the order that numbers them
    notes: tuple[str, ...]  # for the user


def translate(model: type[Model]) -> Translation:
    """Raises ModelError, which names the line and says what to write."""
    if not (isinstance(model, type) and issubclass(model, Model)) or model is Model:
        raise ModelError(f"a class that derives from halosim.lang.Model is needed, and not {model!r}")
    kinds = model.kinds if isinstance(model.kinds, (list, tuple)) else ()
    if not kinds or not all(isinstance(kind, type) and issubclass(kind, Agent) for kind in kinds):
        refuse_class(model, "kinds", "list the model's classes of agent, as in kinds = [Cell]")
    if len({kind.__name__ for kind in kinds}) != len(kinds):
        refuse_class(model, "kinds", "list each kind once, and give each a name of its own")
    if not re.fullmatch(r"[^\W_a-z]\w*", model.__name__):
        refuse_class(model, "", "begin the name of the model's class with a capital letter")
    if callable(getattr(model, "step", None)):
        refuse_class(model, "step", "halo calls only the `step` of each agent: move this there, or rename it")
    with ONE_AT_A_TIME:
        read_classes_anew()
        limit = sys.getrecursionlimit()
        sys.setrecursionlimit(max(limit, RECURSION_LIMIT))
        try:
            mixed_members: set[str] = set()
            text = whole_file(t := Context(model, mixed_members))
            while t.mixed_members != mixed_members:
                text = whole_file(t := Context(model, mixed_members := t.mixed_members))
        finally:
            sys.setrecursionlimit(limit)
    python = [commented(source.label, source.text) for source in t.sources.files.values()]
    files = {file: source.text for file, source in t.sources.files.items()}
    return Translation(
        model.__name__, "\n".join([text, *python]), meaning_of(t, text), files, messages_of(t), tuple(t.notes)
    )


def meaning_of(t: Context, cpp: str) -> int:
    labels = "|".join(re.escape(quoted(source.label)[:-1]) for source in t.sources.files.values())
    bare = re.sub(rf"^#line .*\n|(?:(?<=at = )|(?<=py::fail\())(?:{labels}):\d+", "", cpp, flags=re.MULTILINE)
    return int.from_bytes(hashlib.sha256(bare.encode()).digest()[:8], "little")


def messages_of(t: Context) -> tuple[type, ...]:
    return tuple(sorted(t.messages, key=lambda each: each.__name__))


def translated(t: Context, phase: Phase, owner: Any, name: str, *arguments: Any) -> Body:
    function, body = getattr(owner, name), Body()
    if function in calls.DOING_NOTHING:
        return body
    t.phase, t.records = phase, Group()
    body.append(t.records)
    t.emitted.clear()
    with t.inside(body):
        try:
            calls.inline(t, calls.closure_of(t, function), arguments, {})
        except ModelError as error:
            if not str(error).startswith("File "):
                refuse_class(owner, name, str(error))
            raise
    return tidied(body)


def plain(t: Context, head: str, body: Body, first: str = "", last: str = "") -> str:
    form = PlainForm(t.model.on_lanes)
    form.all(body)
    start = f"  {head} {{\n    namespace fn = py::plain;{first}\n    {LOCATED[0]}"
    return f"{start}\n{printed(form.lines)}\n    {LOCATED[1]}{last}\n  }}"


def rule(t: Context, kind: type[Agent], body: Body) -> str:
    name = t.names.of(kind)
    argument = f"[[maybe_unused]] halo::Self<{name}> self"
    lines = lanes_form.rule(body) if t.model.on_lanes and kind.on_lanes else None
    if lines is None:
        return plain(t, f"void step({argument}) const", body)
    return f"""{plain(t, f"void step_one({argument}) const", body)}
  void step(halo::lanes::Agents<{name}> auto& agents) const {{
    halo::lanes::in_two_forms(agents, [&](halo::Self<{name}> one) {{ step_one(one); }}, [&](auto& self) {{
    namespace fn = halo::lanes;
    [[maybe_unused]] const auto each = [&](const auto& value) {{ return self.each(value); }};
{printed(lines)}
    }});
  }}"""


def choices(t: Context, name: str, type_: Any) -> list[str]:
    if list(type_) != list(range(len(type_))):
        refuse_class(t.model, name, f"number the values of {type_.__name__} 0, 1, 2 and so on")
    return [quoted(each.name) for each in type_]


def columns(t: Context, name: str, row: type) -> Iterator[str]:
    for column, field in fields_of(row).items():
        limits = f", {{{', '.join(choices(t, name, field.type))}}}" if is_enum(field.type) else ""
        yield f"{{{quoted(column)}, &{t.names.of(row)}::{t.names.of(column)}{limits}}}"


def add_parameters(t: Context) -> Iterator[str]:
    """Makes their members, and gives the C++ that declares each."""
    for name, declared in parameters_of(t.model).items():
        type_ = declared.type
        place = t.members[name] = attributes.new_member(t, name, type_)
        t.assigned |= {name}
        limits = [real_literal(float(end), float) for end in (declared.lowest, declared.highest)]
        if isinstance(type_, Table):
            t.members[name], limits = Rows(place.code, type_.row), list(columns(t, name, type_.row))
            yield from (
                f"{place.code}.push_back({structs.constant(t, type_.row, x)});" for x in declared.default
            )
        elif is_enum(type_):
            limits = choices(t, name, type_)
        elif isinstance(type_, Whole):  # its range bounds it, which spares checks
            low, high = int(max(type_.low, declared.lowest)), int(min(type_.high, declared.highest))
            t.members[name] = replace(place, type=replace(type_, low=low, high=high))
        if not declared.is_data:
            yield f"{place.code} = {structs.constant(t, type_, declared.default)};"
        limited = "" if type_ in (bool, Image) else f"{{{', '.join(limits)}}}, "
        yield f"list.add({quoted(name)}, {place.code}, {limited}{quoted(declared.help)});"


def whole_file(t: Context) -> str:
    model, this = t.model, Receiver("this", t.model)
    for cls in (model, *model.kinds):
        structs.check_class(t, cls)
    parameters = "".join(f"    {line}\n" for line in add_parameters(t))
    setup = translated(t, Phase.setup, model, "setup", this, Receiver("world", World))
    populate = translated(t, Phase.populate, model, "populate", this, Receiver("plot", Plot))
    members = [plain(t, "void populate([[maybe_unused]] halo::Plot& plot) const", populate)]
    for t.kind in model.kinds:
        members.append(rule(t, t.kind, translated(t, Phase.rule, t.kind, "step", Place("(*self)", t.kind))))

    kinds, messages = list(map(t.names.of, model.kinds)), messages_of(t)
    if len({each.__name__ for each in messages}) != len(messages):
        refuse_class(model, "", "give each of this model's classes of message a name of its own")
    for read, traceback in t.inboxes.items():
        if missed := missed_by_search(read, messages):
            raise ModelError(traceback + missed)
    first = "".join(f"\n    world.message<{t.names.of(each)}>();" for each in messages)
    variables = [f"  {t.names.type(type_)} {name}{{}};" for name, type_ in t.member_types.items()]
    variables += [f"  {type_} {name} = {value};" for (type_, value), name in t.constants.items()]
    defined: dict[Any, str] = {}
    for named in list(t.names.identifiers):
        structs.define(t, named, defined)
    names = ", ".join(
        f"{{{quoted(identifier)}, {quoted(getattr(named, '__name__', named))}}}"
        for named, identifier in t.names.identifiers.items()
    )
    last = f"\n    halo::rename(world, {{{names}}});\n    radius = world.radius;"
    members.insert(0, plain(t, "void setup(halo::World& world)", setup, first, last))
    has_lanes = any("halo::lanes::" in each for each in members)
    if any("halo::cell::" in each for each in (*members, *variables, *defined.values())):
        t.headers.add("cell")
    return "\n".join(
        [
            "// Translated from Python. That is at the end, so that a stored run has it too.",
            f"#include <halo/{'lanes/forms' if has_lanes else 'halo'}.hpp>\n#include <halo/names.hpp>",
            *(f"#include <halo/{each}.hpp>" for each in sorted(t.headers)),
            "#define PY_ON_LANES" * has_lanes,
            (Path(__file__).parent / "support.hpp").read_text(),
            *[(Path(__file__).parent / "wide.hpp").read_text()]
            * any("py::wide::" in each for each in members),
            f"namespace model {{\n#undef {model.__name__}",
            *(f"struct {kind};" for kind in kinds),
            *defined.values(),
            *(f"constexpr auto {name} = {table};" for table, name in t.tables.items()),
            f"struct {model.__name__} {{",
            "  double radius = 0;",
            *variables,
            f"  void parameters([[maybe_unused]] halo::Parameters& list) {{\n{parameters}  }}",
            *members,
            f"}};\nHALO_MODEL({', '.join([model.__name__, *kinds])})\n}}  // namespace model",
        ]
    )


def commented(label: str, text: str) -> str:
    """Each line ends with a bar, so that no backslash can continue it."""
    lines = re.sub("[\0\u202a-\u202e\u2066-\u2069]", " ", text).splitlines()
    return f"\n// ---- {quoted(label)}\n" + "".join(f"// {line} |\n" for line in lines)
