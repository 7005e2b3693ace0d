"""A static that is initialised from its first agent is let through in a function written `enum Phase
next(...)`, as in C; runs differ with exit code 0.

Class: wrong answer (a regression: release 0.2.0 fails the run, with the line)
Promise: P179, P1
"""

from _lib import CONTROL, bug, colony, no_case, ok, reference, run

source = colony(
    "self->value += next(self) == S;",
    before="""
enum Phase { G1, S };
%sPhase next(halo::Self<Cell> self) {
  static const double threshold = self.uniform();
  return self.position().x / 20 < threshold ? G1 : S;
}"""
    % ("" if CONTROL else "enum "),
)
results = {
    "the reference": reference(source, 3),
    "1 node": run(source, 3),
    "4 nodes": run(source, 3, nodes=4),
}
told = "; ".join(f"{name}: {str(result)[:130]}" for name, result in results.items())
if any(result.code not in (0, 1) for result in results.values()):
    no_case(told)
if any(result.code == 0 and result.digest != results["the reference"].digest for result in results.values()):
    bug(told)
ok(told)
