# Unannounced checkpoints left superseded rows

An independent test of the core found it in 0.2.0.

**How it showed.** Each checkpoint left one more set of rows on the disks, until the next announced step.

**The cause.** Only the states that were passed were named for deletion.

**The fix.** The segments that they replaced are named too.

**Tests.** The case `checkpoints_leave_superseded_rows`.

**What it cost.** None.
