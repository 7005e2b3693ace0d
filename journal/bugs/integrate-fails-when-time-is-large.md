# `integrate` failed when its clock was large

**How it showed.** A stiff rhythm worked on day 0, and failed on day 30. An independent test of the solver and the libraries found it.

**The cause.** The Jacobian's nudge grew with the clock.

**The fix.** The nudge follows the variable's change.

**The test.** `AStiffVariableFollowsARhythmAtAnyTime` in `ode_test.cpp`.

**What it cost.** [The safeguards](../equations-in-a-cell.md#safeguards) have what else was tried, and the cost.
