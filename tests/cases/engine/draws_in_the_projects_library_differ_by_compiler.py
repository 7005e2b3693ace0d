"""A model's helpers are a static library of the same CMake project, and one has two draws as the arguments of
a call. g++ and clang++ give other bits, with no warning. The same file as a source of the model is right.

Class: wrong answer
Promise: P9; repeatable.md: "Operands and arguments are evaluated from left to right, with every compiler".
  Neither its exceptions nor the known issues have this.
Cause: cmake/HaloModel.cmake gives such a library the model's arithmetic, but not the plug-in that orders
  operands. It is the same with an OBJECT library.
"""

import shutil

from _lib import CONTROL, FOLDER, bug, build_project, colony, no_case, ok, run

colony("self->value = noise(self);", before="double noise(halo::Random&);")
(FOLDER / "noise.cpp").write_text("""#include <halo/halo.hpp>
double noise(halo::Random& random) { return random.normal(random.uniform(), random.exponential()); }
""")
AS_LIBRARY = """add_library(noise STATIC noise.cpp)
target_compile_features(noise PRIVATE cxx_std_20)
target_include_directories(noise PRIVATE installed/include)
target_link_libraries(model_colony PRIVATE noise)"""
results = []
for compiler in ("g++", "clang++"):
    shutil.rmtree(FOLDER / "out", ignore_errors=True)
    (FOLDER / "colony.so").unlink(missing_ok=True)
    error = build_project(
        "target_sources(model_colony PRIVATE noise.cpp)" if CONTROL else AS_LIBRARY, compiler
    )
    results.append(no_case(error) if error else run(FOLDER / "colony.so", 2))
gcc, clang = results
told = f"g++ gave {gcc} and clang++ {clang}"
if gcc.code != 0 or clang.code != 0:
    no_case(told)
(ok if gcc.digest == clang.digest else bug)(told)
