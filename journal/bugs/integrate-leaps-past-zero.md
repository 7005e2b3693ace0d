# `integrate` leapt past 0

**How it showed.** A saturable substrate fell to -17, and made 18 times too much product. An independent test of the solver and the libraries found it.

**The cause.** No stage fell in the narrow range where the rate changes.

**The fix.** A variable lands on 0 before it changes its sign.

**The test.** `ASubstrateThatRunsOutStaysAtZero` and `AShareThatSaturatesStaysBelowOne` in `ode_test.cpp`.

**What it cost.** [The safeguards](../equations-in-a-cell.md#safeguards) have what else was tried, and the cost.
