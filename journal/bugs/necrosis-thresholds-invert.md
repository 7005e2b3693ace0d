# Oxygen's thresholds could invert

**How it showed.** With `necrosis_starts` at 2, every well-supplied cell died. An independent test of the solver and the libraries found it.

**The cause.** `ramp` takes its direction from the order of its ends.

**The fix.** `setup` refuses the wrong order, and equal levels make a sharp threshold.

**The test.** `cell_test.cpp`.

**What it cost.** None.
