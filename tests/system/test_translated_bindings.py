"""Each public member of the C++ API is bound in halosim.lang, or is listed here."""

import json
import subprocess

import pytest

from halosim import lang
from halosim.lang.binding import CPP_NAMES
from halosim.lang.oracle.library import Call, default_in_cpp
from harness import BUILD, HALO

# What a model in Python has no use for, or says in another way.
NOT_NEEDED = {
    "Random": "has_drawn",
    "Clock": "step_for_pacing",
    "Agent": "dead each flattened rarely send_to_self target turn_notes when world",
    "Plot": "",
    "World": "agent_message_bytes message plots plots_of",
}
NOT_YET = {
    "Random": "",
    "Clock": "",
    "Agent": "sum_or_nan",
    "Plot": "indices",
    "World": "",
}
HEADERS_NOT_YET = "neurite places"
HEADERS = """cell clock fields geometry halo id image lanes math names neighbours ode pair parameters plot
    random self substance triggers walls world"""


def public_methods(owner):
    dump = ["-Xclang", "-ast-dump=json", "-Xclang", f"-ast-dump-filter=halo::{owner}"]
    command = ["clang++", "-std=c++20", "-fsyntax-only", f"-I{BUILD}/include", *dump, "-x", "c++", "-"]
    text = subprocess.check_output(command, input="#include <halo/halo.hpp>", text=True)
    while (start := text.find("{")) >= 0:
        node, end = json.JSONDecoder().raw_decode(text, start)
        text = text[end:]
        for record in [node, *node.get("inner", [])] if node.get("name") == owner else []:
            is_public = record.get("tagUsed") == "struct"
            for member in record.get("inner", []) if record.get("completeDefinition") else []:
                is_public = member["access"] == "public" if member["kind"] == "AccessSpecDecl" else is_public
                if is_public and member["kind"] in ("CXXMethodDecl", "FunctionTemplateDecl"):
                    yield member["name"]


@pytest.mark.parametrize("owner", NOT_YET)
def test_each_public_method_is_bound_or_listed(owner):
    methods = {name for name in public_methods(owner) if not name.startswith("operator")}
    unbound = {name for name in methods if not hasattr(getattr(lang, owner, lang.Agent), name)}
    assert methods > unbound
    assert unbound == set(f"{NOT_NEEDED[owner]} {NOT_YET[owner]}".split())


def test_each_public_header_is_listed():
    assert {path.stem for path in (BUILD / "include/halo").glob("*.hpp")} == set(
        f"{HEADERS} {HEADERS_NOT_YET}".split()
    )


def test_the_cell_library_has_the_defaults_that_python_declares(monkeypatch):
    def numbers(value):
        words = Call(lang.cell.hill, {}).words(type(value), value)
        return [float(lang.f32(each)) for each in words]

    monkeypatch.setenv("HALO", str(HALO))
    parts = [cls for cls, name in CPP_NAMES.items() if "::cell::" in name and cls is not lang.cell.Fate]
    assert len(parts) > 25
    for cls in parts:
        assert numbers(cls()) == numbers(default_in_cpp(cls)), cls
