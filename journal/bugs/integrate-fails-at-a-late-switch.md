# `integrate` failed at a late switch

**How it showed.** A production that began after a week failed the run. An independent test of the solver and the libraries found it.

**The cause.** The sub-step that could cross the jump was too short to move the clock.

**The fix.** What rounding leaves out is carried on.

**The test.** `APulseCountsWheneverItComesAndHoweverHighItIs` in `ode_test.cpp`.

**What it cost.** [The safeguards](../equations-in-a-cell.md#safeguards) have what else was tried, and the cost.
