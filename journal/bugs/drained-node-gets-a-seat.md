# A drained node could get a voter's seat

The manual and the journal of 0.2.0 admitted it. No loss was seen.

**How it showed.** `halo cluster recover` made drained nodes the voters if no others answered, though their operator had been told that they may be wiped. A node whose row had left the metadata, and that lacked its file `drained`, was seated until the coordinator heard of it.

**The cause.** `recover` chose unasked. The keepers knew only the rows that the metadata still had.

**The fix.** `recover` waits, says why, and seats such nodes only with `--seat-drained`. Each node gives its keeper the whole table from its metadata file, which adds nothing to a commit.

**Tests.** `DrainedSurvivors` and `DrainWithoutMark.GivesNoSeatToANodeWhoseRowHasLeftTheMetadata`.

**What it cost.** One more option, for a cluster of which only drained nodes are left.
