# Sinks drained tissue that they could not reach

**How it showed.** Eight lengths of diffusion from moving sinks, the level fell from 1 to 0.47 in 1,000 steps. An independent test of the solver and the libraries found it.

**The cause.** What the solver left unbalanced beside the sinks was made good by a factor on every voxel, which erred the same way in each step.

**The fix.** A substance with a store is solved to rounding, so the factor is 1 to rounding.

**The test.** `WanderingSinks` in `long_runs_test.cpp`.

**What it cost.** [Errors that add up](../errors-that-add-up.md) has what else was tried, and the cost.
