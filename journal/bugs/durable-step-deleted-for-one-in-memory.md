# A durable step was deleted for one in memory

An independent test of the cluster found it in 0.2.0.

**How it showed.** A cluster's one disk filled, later steps went to tmpfs, and a power cut took the run from the durable step 200 to step 0.

**The cause.** Any later save superseded the last. Merged rows and history replaced theirs likewise.

**The fix.** A save, a segment or a log segment stays until a later one is as safe. See [what fails together](../what-fails-together.md).

**Tests.** `mixed_storage_test.cpp`. The case `durable_step_deleted_for_one_in_memory`.

**What it cost.** The room of one or two more saves while disks are full. The metadata has the new field `safer_steps`.
