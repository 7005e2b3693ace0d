# Recorded rows were deleted under a reader

An independent test of the cluster found it in 0.2.0.

**How it showed.** A slow export failed after 5,118 of 6,021 lines when the coordinator changed.

**The cause.** The last segment was held only in the coordinator's memory.

**The fix.** One function lists what a run may delete (`transient_files_of`), and readers of clusters and of folders hold all of it.

**Tests.** The case `rows_deleted_under_reader`.

**What it cost.** One more thread, and one more connection to each node.
