"""A rare event has `double sum = 0; static const auto add = [&](double x) { sum += x; };`. The lambda goes on
writing to its first caller's stack, so other threads lose their sums. The run ends with exit code 0.

Class: wrong answer (a regression: the run used to fail, with the line)
Promise: P1; repeatable.md: if a static "uses the agent, an argument or a local variable ... the run then
  fails, with the line"
Cause: halo_static_uses in src/model/initialisation.cpp takes a number that still has its first value for a
  constant, even if the static keeps its address.
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    """if (self.chance(0.001)) {
      double sum = 0;
      %s const auto add = [&](double x) { sum += x; };
      for (auto other : self.neighbours()) add(other.distance());
      add(1);
      self->value += sum < 1;
    }"""
    % ("" if CONTROL else "static")
)
for seed in range(1, 13):
    result = run(source, 400, seed=seed, nodes=2, threads=2)
    if result.code is None or " error: " in result.error or (CONTROL and result.code != 0):
        no_case(f"the run gave {result}")
    if result.code == 0 and result.last("total") != 0:
        bug(f"with seed {seed}, {result.last('total'):g} of about 240 sums were lost, with exit code 0")
ok("each run was stopped, or right")
