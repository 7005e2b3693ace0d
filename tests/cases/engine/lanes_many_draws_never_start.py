"""A rule on lanes reads the step and makes 1000 normal draws (sub-steps of an equation with noise); the run
stands still for minutes, and then fails and blames `setup`.

Class: hang or crash
Promise: P93, P35; docs/lanes.md lists `normal` among what works on lanes, and a plain `for` is "fine"
"""

import time

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    """const double noise = self.step() < 100 ? 0.01 : 0.02;
    for (int sub_step = 0; sub_step < 1000; ++sub_step) self->value += noise * self.normal();""",
    self="halo::Self<Cell> self" if CONTROL else "halo::lanes::Agents<Cell> auto& self",
)
start = time.time()
got = run(source, 2, timeout=120)
if got.code == 2 and " error: " in got.error:
    no_case(got)
if got.code != 0:
    bug(f"two steps of 600 cells gave {got} after {time.time() - start:.0f} s")
ok(f"two steps took {time.time() - start:.0f} s, with any compiling")
