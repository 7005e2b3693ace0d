# A damaged id drained a replacement

An independent test of the cluster found it under load.

**How it showed.** A node had been drained, wiped and put back to work. One flipped bit in `folder-id` later had it drained for good.

**The cause.** A folder with no id is known by its node's name, which the drained folder had too.

**The fix.** A folder keeps its id in two files, and mends either from the other at each start. The name decides only when both are lost.

**What lost.** Ignoring the name would put a drained node back into service, whose operator may be about to wipe it.

**Tests.** `LastingDrain.DoesNotPassToAReplacementWhoseIdIsDamagedOrLost`, and the case. The tests of a folder with no id now take both files.

**What it cost.** One more small file.
