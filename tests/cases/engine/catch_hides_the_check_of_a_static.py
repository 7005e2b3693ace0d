"""A rule calls a solver inside `try`, with a fallback; the solver has a static that is made from a time step
which never changes. halo's complaint is caught, so every agent falls back, with exit code 0.

Class: wrong answer
Promise: repeatable.md: if a static's initialiser uses an argument, "the run then fails, with the line"
Cause: check_static in src/model/model_memory.cpp throws a std::runtime_error into the model's code.
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    "try { self->value = solve(8, 0.5); } catch (const std::runtime_error&) { self->value = 0; }",
    before="""inline double solve(double level, double time_step) {
  %s const double kept = 1 - time_step;
  if (level < 0) throw std::runtime_error("no solution");
  return kept * level;
}"""
    % ("" if CONTROL else "static"),
)
result = run(source, 2)
if result.code in (1, 2) and " error: " not in result.error and not CONTROL:
    ok(f"it is stopped: {result}")
if result.code != 0:
    no_case(f"the run gave {result}")
each = result.last("total") / 600
(ok if each == 4 else bug)(f"each agent has {each:g}, where the source gives 4")
