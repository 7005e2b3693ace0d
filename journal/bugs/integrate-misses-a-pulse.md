# `integrate` missed a pulse

**How it showed.** A rate that was on for a third of the duration added nothing. An independent test of the solver and the libraries found it.

**The cause.** The first sub-step was the whole duration.

**The fix.** A sub-step is at most a tenth of it.

**The test.** `APulseCountsWheneverItComesAndHoweverHighItIs` in `ode_test.cpp`.

**What it cost.** [The safeguards](../equations-in-a-cell.md#safeguards) have what else was tried, and the cost.
