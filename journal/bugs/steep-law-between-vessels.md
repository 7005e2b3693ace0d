# A steep law between vessels failed a stable run

**How it showed.** The run failed as swinging, though it settles. It was a known issue, from the tests of earlier fixes.

**The cause.** One voxel cannot tell how much diffusion damps a disturbance that passes through it.

**The fix.** Its test now only names suspects. The solver takes further sub-steps on trial, and the run fails if one swings in those.

**The test.** `ASteepLawBetweenVesselsIsStable` in `long_runs_test.cpp`.

**What it cost.** One more reduction in each sub-step with reactions, and up to some 60 sub-steps on trial where the run used to fail.
