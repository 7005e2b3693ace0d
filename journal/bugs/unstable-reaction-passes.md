# An unstable reaction passed

**How it showed.** Logistic growth at 2.8 ended in chaos, with exit code 0. An independent test of the solver and the libraries found it.

**The cause.** Only the net sum of the reactions was tested, so what one made hid what another took.

**The fix.** What they take is summed alone, weighted by their order, and may be 0.8 of a voxel. Growth of first order counts when sub-steps are chosen.

**The test.** `Reactions` in `long_runs_test.cpp`.

**What it cost.** Some runs near the old limit now fail, and say how many sub-steps they need. A `law` is judged by what it takes and not by its slope, so a very steep one can still swing.
