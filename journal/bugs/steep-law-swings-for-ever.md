# A steep law swung for ever, and a stable reaction was refused

**How it showed.** A substance that Hill's law of the eighth power cleared went 0.87, 1.15, 0.87 with exit code 0, where 1 is right. And a binding that took 0.9 of a voxel in its first sub-step failed the run, though 0.2.0 ran it.
An independent test of the solver's fixes found both.

**The cause.** [An earlier fix](unstable-reaction-passes.md) let reactions take 0.8 of a voxel. But stability depends on how their speed changes with the substance.

**The fix.** Reactions may again take all that there is. After each sub-step, `SwingTest` follows each voxel's move a few sub-steps further, and fails the run if it turns back and does not fade.

These were worked through, and dropped:

- *The slope at the voxel's value.* In this very case it is 1.88 and 1.42 at the two ends, both under the limit of 2. Only the chord between them is 2.
- *Adding the slopes of all of a substance's reactions.* That refuses four stable reactions with one product.
- *Any turn by as much as the last move.* An enzyme that passes a threshold causes one, and is stable. So a substance must turn itself, or turn four times running.
- *No least size.* A law with a jump swings a little at any sub-step, so no advice could help.

**The test.** `SteepReactions` and `Reactions` in `long_runs_test.cpp`. With `HALO_LONG=1`, 300 laws with powers up to 300 all end within 1%, once the advice is followed.

**What it cost.** Each reaction's speed is computed twice more in each voxel and sub-step. No bits change. Its first form [failed stable runs](stable-feedback-fails-as-swinging.md), and [missed loops](feedback-loop-swings-for-ever.md).
