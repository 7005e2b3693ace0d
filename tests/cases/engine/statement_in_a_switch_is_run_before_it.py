"""`case G1: [[likely]] return base;` is copied to before its switch, so every phase gets G1's rate: in runs
and in the reference alike, with exit code 0.

Class: wrong answer (a regression: release 0.2.0 is right)
Promise: P8; api.md: a model is a C++20 file
"""

from _lib import CONTROL, bug, colony, no_case, ok, reference, run

source = colony(
    "self->value += rate(self->value < 0 ? G1 : S, 1);",
    before="""
enum Phase { G1, S, M };
double rate(Phase now, double base) {
  switch (now) {
    case G1: %s return base;
    case S: return 10 * base;
    default: return 0;
  }
}"""
    % ("" if CONTROL else "[[likely]]"),
)
results = {"the reference": reference(source, 1), "the run": run(source, 1)}
if any(result.code != 0 for result in results.values()):
    (no_case if CONTROL else bug)("; ".join(f"{name}: {result}" for name, result in results.items()))
told = "the total should be 6000; " + ", ".join(
    f"{name} gives {result.last('total'):.0f}" for name, result in results.items()
)
(ok if all(result.last("total") == 6000 for result in results.values()) else bug)(told)
