# A front that cells relayed broke out everywhere at once

**How it showed.** Cells produced a signal in proportion to what they read. With a `relative_diffusion` of 1, all 2,000 voxels were lit where 340 should be. An independent test of the solver's fixes found it.

**The cause.** The solver kept traces local only if the settings showed a loop of reactions.

**The fix.** Any result with values near its error is solved again for those values alone, whatever the model does with them.

**The test.** `RelayedFronts` and `TakeNoMoreCyclesWhereDiffusionReachesFar` in `long_runs_test.cpp`.

**What it cost.** [Traces](../errors-that-add-up.md#traces) has what else was weighed, and the cost.
