# Reactions oscillated falsely, and slowly

**How it showed.** A Brusselator that should rest oscillated for good, with exit code 0. It was a known issue, from the tests of earlier fixes.

**The cause.** Swings were followed for only 8 sub-steps each.

**The fix.** A sample of voxels is followed *n* sub-steps ahead once in *n*, never further than the run has come. Following each turn in each voxel would by estimate slow true oscillators tenfold. Reactions of second order would change all bits.

**The test.** `AFalseOscillationFailsHoweverSlowItIs` and `ATrueOscillationGoesOn` in `long_runs_test.cpp`.

**What it cost.** The run fails only after some periods, when the swings are on course to be twice too large. A period of over 8,000 sub-steps is not looked for. The time was not measured.
