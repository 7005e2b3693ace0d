# Full disks beside memory rolled a run back for ever

An independent test of the cluster found it in 0.2.0.

**How it showed.** Three full disks and two tmpfs nodes with room gave 11 rollbacks and at most one save in 70 s.

**The cause.** Memory and a disk that refuses shards ranked alike, so each try chose the same two disks.

**The fix.** Memory comes before a last resort, which is asked in addition. See [what fails together](../what-fails-together.md).

**Tests.** `mixed_storage_test.cpp`. The case `full_disks_beside_memory_roll_back_for_ever`.

**What it cost.** Each save asks the full disks once more.
