"""The folders of src include only what src/CMakeLists.txt lets them use. No compiler checks that."""

import re
from pathlib import Path

SOURCES = Path(__file__).resolve().parents[2] / "src"


def usable_layers():
    """By layer, all that it may use. One that names a later layer is a KeyError."""
    usable = {}
    for layer, libraries in re.findall(
        r"^halo_add_layer\((\w+)(.*?)\)", (SOURCES / "CMakeLists.txt").read_text(), re.MULTILINE | re.DOTALL
    ):
        below = set(re.findall(r"\bhalo_(\w+)", libraries)) - {"api"}
        usable[layer] = {layer}.union(*(usable[other] for other in below))
    return usable


def test_no_layer_includes_a_higher_one_or_the_parser_of_command_lines():
    usable = usable_layers()
    folders = {path.name for path in SOURCES.iterdir() if path.is_dir()}
    assert folders == {*usable, "cli"}
    trespasses = [
        f"{path.relative_to(SOURCES)} includes {folder}/"
        for layer in usable
        for path in (SOURCES / layer).rglob("*pp")
        for folder in re.findall(r'^#include ["<](\w+)/', path.read_text(), re.MULTILINE)
        if folder in {*folders, "CLI"} - usable[layer]
    ]
    assert trespasses == []
