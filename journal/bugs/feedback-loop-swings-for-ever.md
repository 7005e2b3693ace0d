# A loop of two substances swung for ever

**How it showed.** One substance made its own inhibitor, and leapt between 0.1 and 10 where the equations rest at 2. An independent test of the solver's fixes found it.

**The cause.** [The test for swings](steep-law-swings-for-ever.md) asked for a turn in every sub-step. A loop turns in every second or third.

**The fix.** A swing may take up to 8 sub-steps. Since true oscillators turn too, it counts only if sub-steps that are at least 16 times shorter leave less than half of it.

**The test.** `feedback_loop_swings_for_ever.py` in `tests/cases/science`. Of 15,000 random networks in one voxel, 294 swung for ever, and all of those failed. So did 100 whose swings would have ended, one of which never turned at all.

**What it cost.** Only voxels that swing quickly pay for the short sub-steps. A slower false oscillation still passes, as an error of first order in the sub-step.
