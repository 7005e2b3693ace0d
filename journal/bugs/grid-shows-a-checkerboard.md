# A grid showed a checkerboard

**How it showed.** With round numbers, every second voxel stayed at 0. An independent test of the solver and the libraries found it.

**The cause.** A sub-step could take all of a voxel, so the shortest wave never faded.

**The fix.** Diffusion may take 0.8 of what decay leaves. The textbook's 0.5 would have changed `cortex`. A first form counted decay too, which changed grids that only decay for no gain. It also refused a model's own `sub_steps` at 0.9, which a second test showed to be sound, so those may go up to 0.95.

**The test.** `Grids` in `long_runs_test.cpp`.

**What it cost.** Up to a quarter more sub-steps. A grid that goes from one to two is stepped by the solver, which is slower. The tests' `medley` would have, so its diffusion was lowered.
