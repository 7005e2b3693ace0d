# One bit in one `known.toml` blocked all clients

An independent test of the cluster found it in 0.2.0.

**How it showed.** The cluster took a damaged run id for a run that it had lost, and answered nobody.

**The cause.** The file had no checksum.

**The fix.** It has one, and a damaged file counts as missing. A file with none is an earlier release's, and is believed.

**Tests.** `known_cluster_test.cpp` flips every bit. The case `flipped_known_file_blocks_all_clients`.

**What it cost.** Whoever edits the file must remove that line.
