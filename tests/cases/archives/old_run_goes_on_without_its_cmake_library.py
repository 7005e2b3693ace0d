"""A run of 0.2.0 has a plug-in from a CMake project, whose library replaces a weak default in the model.
`halo resume` builds the model without that library, and goes on with the default, with exit code 0.

Class: wrong answer
Promise: P1, P177; compiling.md: "A model cannot be built again if ... it links a library of its own"
"""

import os
from pathlib import Path

from _common import CONTROL, attempt, main, model, must, release

PROJECT = """cmake_minimum_required(VERSION 3.25)
project(dosed CXX)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
find_package(halo REQUIRED)
add_library(library OBJECT library.cpp)
halo_add_model(dosed dosed.cpp ${PROJECT_BINARY_DIR})
"""


def case():
    default = "[[gnu::weak]] double pace() { return 0.1; }\nstruct Dosed {"
    source = model("dosed.cpp", edit={"struct Dosed {": default, "? 0.1 :": "? pace() :"})
    Path("library.cpp").write_text("double pace() { return 0.25; }\n")
    Path("CMakeLists.txt").write_text(
        PROJECT + ("" if CONTROL else "target_link_libraries(model_dosed PRIVATE library)")
    )
    old = release("3a395005")
    must("--install", Path(old).parents[1], "--prefix", "installed", program="cmake")
    must("-S.", "-Bout", f"-DCMAKE_PREFIX_PATH={Path('installed').absolute()}", program="cmake")
    must("--build", "out", program="cmake", timeout=280)
    must("run", "out/dosed.so", "--seed=1", "--steps=10", "--dir=run", "--threads=1", program=old)
    further = ("--steps=20", "--threads=1", "--json")
    if CONTROL:
        return attempt("resume", "run", *further).code != 0, "a run without a library should go on"

    for words in (["resume", "run"], ["run", "--from=run", "--dir=next"]):
        if "library.cpp" not in (tried := attempt(*words, *further)).why:
            return True, f"{words[0]} exits with {tried.code}, and does not ask for the library"
    must("-fPIC", "-c", "library.cpp", program="g++")
    linking = os.environ | {"HALO_CXX": f"g++ -Dmodel_dosed_EXPORTS -Wl,{Path('library.o').absolute()}"}
    right = must("reference", source, "--seed=1", "--steps=20", "--json", env=linking).done["digest"]
    resumed = must("resume", "run", "--model", source, *further, env=linking).done["digest"]
    return resumed != right, f"with its library it reaches {resumed}, and should reach {right}"


main(case)
