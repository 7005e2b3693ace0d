"""A project's library serves a model and a tool that prepares its inputs. A file that only the tool uses
shares work among four threads of OpenMP. Once the model links the library, the tool does a quarter of that
work.

Class: wrong answer (a regression)
Promise: repeatable.md: such a library "gets the model's exact arithmetic", and nothing else is said to change
Cause: compile_for_library in src/model/plain_build.cpp leaves out every `#pragma omp`, and hides the
  warnings.
"""

import subprocess

from _lib import CONTROL, FOLDER, bug, build_project, colony, no_case, ok

colony("self->value = twice(1);", before="double twice(double x);")
(FOLDER / "twice.cpp").write_text("double twice(double x) { return 2 * x; }\n")
(FOLDER / "survey.cpp").write_text("""#include <omp.h>
int survey() {
  int cells[4] = {};
#pragma omp parallel num_threads(4)
  cells[omp_get_thread_num()] = 25;
  return cells[0] + cells[1] + cells[2] + cells[3];
}
""")
(FOLDER / "tool.cpp").write_text("int survey();\nint main() { return survey(); }\n")
use = (
    "target_sources(model_colony PRIVATE twice.cpp)"
    if CONTROL
    else "target_link_libraries(model_colony PRIVATE lab)"
)
error = build_project(
    f"""add_library(lab STATIC twice.cpp survey.cpp)
target_compile_options(lab PRIVATE -fopenmp)
add_executable(tool tool.cpp)
target_link_libraries(tool lab -fopenmp)
{use}""",
    "g++",
)
if error:
    no_case(error)
cells = subprocess.run([FOLDER / "out/tool"], timeout=60).returncode
(ok if cells == 100 else bug)(f"the tool counts {cells} cells, where the source gives 100")
