"""A project's library has `-Ofast -Werror`. With clang++ it no longer builds once a model links it.

Class: wrongly refused (a regression)
Promise: repeatable.md: such a library "gets the model's exact arithmetic too, whatever its own flags and
  pragmas say"
Cause: clang++ warns that the -fno-fast-math of halo_make_libraries_exact, in cmake/HaloModel.cmake, overrides
  another option.
"""

from _lib import CONTROL, FOLDER, bug, build_project, colony, must_run

colony("self->value = twice(1);", before="double twice(double x);")
(FOLDER / "twice.cpp").write_text("double twice(double x) { return 2 * x; }\n")
error = build_project(
    f"""add_library(lab STATIC twice.cpp)
target_compile_options(lab PRIVATE {"-O3" if CONTROL else "-Ofast"} -Werror)
target_link_libraries(model_colony PRIVATE lab)""",
    "clang++",
)
if error:
    bug(error)
must_run(FOLDER / "colony.so", 1)
