# `integrate` passed two poles

**How it showed.** Two variables that grow without bound came back negative. An independent test of the solver and the libraries found it.

**The cause.** Two negative factors leave the determinant positive.

**The fix.** Each variable is tested too, and none may leap over 0.

**The test.** `NoNumberOfPolesIsPassed` in `ode_test.cpp`.

**What it cost.** [The safeguards](../equations-in-a-cell.md#safeguards) have what else was tried, and the cost.
