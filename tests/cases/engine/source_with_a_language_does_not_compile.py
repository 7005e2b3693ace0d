"""A CMake project says that a source of its model is C++; with clang++ it does not build.

Class: broken promise
Promise: compiling.md: "Give further sources, definitions and libraries to the target"
Cause: CMake's `-x c++` is still in force when compile_with_zeroing gives clang++ its LLVM text.
"""

import subprocess
from pathlib import Path

from _lib import CONTROL, FOLDER, HALO, bug, model, no_case, ok, run

model("""
#include <halo/halo.hpp>
struct Cell {};
struct Idle {
  void setup(halo::World& world) { world.size = {1, 1, 1}; }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, {0.5, 0.5, 0.5}); }
  void step(halo::Self<Cell>) const {}
};
HALO_MODEL(Idle, Cell)
""")
(FOLDER / "helper.c").write_text("double twice(double x) { return 2 * x; }\n")
trigger = "" if CONTROL else "set_source_files_properties(helper.c PROPERTIES LANGUAGE CXX)"
(FOLDER / "CMakeLists.txt").write_text(f"""
cmake_minimum_required(VERSION 3.25)
project(idle C CXX)
set(CMAKE_C_STANDARD 11)
find_package(halo REQUIRED)
halo_add_model(idle model.cpp {FOLDER})
target_sources(model_idle PRIVATE helper.c)
{trigger}
""")


def cmake(*arguments, failed=no_case):
    done = subprocess.run(["cmake", *arguments], cwd=FOLDER, capture_output=True, text=True, timeout=280)
    if done.returncode != 0:
        failed(
            f"cmake {arguments[0]} fails: "
            + " ".join((done.stdout + done.stderr).split("halo: ")[-1].split())[:300]
        )


cmake("--install", Path(HALO).resolve().parents[1], "--prefix", "installed")
cmake(
    "-S.",
    "-Bout",
    "-GNinja",
    f"-DCMAKE_PREFIX_PATH={FOLDER}/installed",
    "-DCMAKE_C_COMPILER=clang",
    "-DCMAKE_CXX_COMPILER=clang++",
)
cmake("--build", "out", "-j1", failed=bug)
result = run(FOLDER / "idle.so", 1)
(ok if result.code == 0 else bug)(f"the run gave {result}")
