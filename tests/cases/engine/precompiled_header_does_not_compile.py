"""A CMake project gives its model `target_precompile_headers(model_colony PRIVATE <vector>)`; this sound
model is refused with g++'s errors about redefinitions in the standard library.

Class: broken promise
Promise: P9; compiling.md: of a project's flags, halo keeps "all other flags"
Cause: halo took the header for a file of the model, and compiled its preprocessed text as a header again.
"""

from _lib import CONTROL, FOLDER, bug, build_project, colony, must_run

colony("self->value += self.uniform();")
if error := build_project(
    "" if CONTROL else "target_precompile_headers(model_colony PRIVATE <vector>)", "g++"
):
    bug(error)
must_run(FOLDER / "colony.so", 2)
