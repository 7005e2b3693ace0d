"""A model loads although its compiler has a newer libstdc++ than halo runs with."""

import subprocess

import pytest

from harness import halo
from small_model import write_model
from test_plain_build import build_with_cmake

HEAD = """
#include <iostream>
asm(".globl _ZSt21ios_base_library_initv");  // as <iostream> has it since g++ 13
double newer_function();
"""
NEWER_PARTS = {
    "function": "double newer_function() { return 0.5; }",
    "streams": "#include <cstdio>\nnamespace std { void ios_base_library_init() { getc(stdin); } }",
}


@pytest.fixture
def newer_library(tmp_path):
    """The flag that gives g++ a libstdc++ with two more symbols."""
    (folder := tmp_path / "newer").mkdir()
    for name, text in NEWER_PARTS.items():
        (folder / f"{name}.cpp").write_text(text + "\n")
    script = """
        g++ -fPIC -c function.cpp streams.cpp
        ar rcs libstdc++.a function.o streams.o
        g++ -shared -o libstdc++.so -Wl,-soname,libstdc++.so.6 function.o streams.o
    """
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True)
    return f"-B{folder}"


@pytest.mark.parametrize("builder", ["halo", "cmake"])
def test_what_only_the_compilers_library_has_goes_into_the_plug_in(tmp_path, newer_library, builder):
    model = write_model(tmp_path, head=HEAD, setup='std::cerr << "found " << newer_function() << std::endl;')
    if builder == "cmake":
        model.rename(tmp_path / "dots.cpp")
        model = build_with_cmake(tmp_path, f"target_link_options(model_dots PRIVATE {newer_library})")
    outcome = halo("reference", model, "--seed=1", "--steps=1", env={"HALO_CXX": f"g++ {newer_library}"})
    assert "found 0.5" in outcome.errors
