"""With an activation written as 1 / (1 + K / x), `integrate` puts a quickly decaying x on exactly 0, and
the next step's call then fails the run.

Promise: docs/cells.md: "Variables that may not all be 0 ... stop falling before their rates would
underflow"; docs/python.md: where `rates` would divide by zero, "the solver tries other values"
"""

from _common import CONTROL, bug, gene, no_case, ok, run

result = run(gene(60.0, "signal / (HALF + signal)" if CONTROL else "1 / (1 + HALF / signal)"), 5)
if result.code == 1 and "integrate" in result.error:
    bug(f"the run gave {result}")
if result.code != 0:
    no_case(f"the run gave {result}")
got = result.observables["result"][-1]
(ok if abs(got / 1.2612e-4 - 1) < 0.01 else bug)(
    f"the protein is {got!r} after 5 steps; it should be 1.2612e-4"
)
