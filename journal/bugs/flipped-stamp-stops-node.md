# One bit in a stamp kept a node from starting

An independent test of the cluster found it in 0.2.0.

**How it showed.** "3 halo 0.2.0" was refused as written by a later release.

**The cause.** The format was believed without a check.

**The fix.** A later format is believed only beside a later release, so no one bit can make either. Any other stamp counts as lost, and is written anew. A checksum would not have covered the stamps that exist.

**Tests.** `test_whole_runs.py`. The case `flipped_stamp_stops_node`.

**What it cost.** None.
