# `integrate` failed on a fast decay and a power

**How it showed.** A decay that fed Hill's function with the power 2.5 failed the run. An independent test of the solver and the libraries found it.

**The cause.** A stage was negative in any long sub-step, and gave NaN.

**The fix.** Such a stage is tried at 0.

**The test.** `AFastDecayMayFeedAPowerThatIsNotWhole` in `ode_test.cpp`.

**What it cost.** [The safeguards](../equations-in-a-cell.md#safeguards) have what else was tried, and the cost.
