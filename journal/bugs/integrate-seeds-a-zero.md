# `integrate` moved a variable that was exactly 0

**How it showed.** An uninfected cell became infected, and a cleared drug turned negative and failed a power. An independent test of the solver and the libraries found it.

**The cause.** Pivoting left rounding error in a variable that nothing moved. At 0 with a rate of 0, it had no side to stay on.

**The fix.** What the right side does not reach through the Jacobian gets exactly 0. Such a variable counts as positive.

**The test.** `integrate_infects_an_uninfected_cell.py` and `integrate_fails_once_a_drug_is_cleared.py`.

**What it cost.** A copy of the matrix.
