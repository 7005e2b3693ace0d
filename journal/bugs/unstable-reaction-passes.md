# An unstable reaction passed

**How it showed.** Logistic growth at 2.8 ended in chaos, with exit code 0. An independent test of the solver and the libraries found it.

**The cause.** Only the net sum of the reactions was tested, so what one made hid what another took.

**The fix.** A run fails [if a substance swings](steep-law-swings-for-ever.md). Growth of first order counts when sub-steps are chosen.

**The test.** `Reactions` in `long_runs_test.cpp`.

**What it cost.** Some runs near the old limit now fail, and say how many sub-steps they need.
