# Stable feedback failed as a swing

**How it showed.** A substance inhibited its own making, and cells or open walls removed it. It settles at once, but the run failed in step 1. An independent test of the solver's fixes found it.

**The cause.** [The test for swings](steep-law-swings-for-ever.md) damped the next move by decay alone.

**The fix.** It uses the largest of three rates: the voxel's removal, its gain over its value, which takes in what diffuses out, and that of the slowest mode between fixed walls.

**The test.** `stable_feedback_fails_as_swinging.py` in `tests/cases/science`.

**What it cost.** A voxel that diffusion only passes through, between vessels or other voxels' sinks, is still taken to be damped less than it is. A steep law there can fail a stable run, with advice that cures it. Solving the next sub-steps on trial would be exact, but needs all nodes to agree first, and was not built.
