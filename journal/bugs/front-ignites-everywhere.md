# A front broke out everywhere at once

**How it showed.** With a `relative_diffusion` of 1, Fisher's front filled 40,000 where it should have filled 19,090. An independent test of the solver and the libraries found it.

**The cause.** Coarse corrections left a trace in every voxel, which the reaction multiplied.

**The fix.** Traces are solved for again, beside their own size. A first fix gave such substances local corrections, and [missed fronts that agents relay](relayed-front-ignites-everywhere.md).

**The test.** `RandomFronts` and `Fronts` in `long_runs_test.cpp`.

**What it cost.** [Errors that add up](../errors-that-add-up.md) has what else was tried, and the cost.
