# A durable step was left in memory

An independent test of the cluster found it in 0.2.0.

**How it showed.** The one disk was replaced. 45 s after three disks had joined, the step was still only on tmpfs, and `verify` passed.

**The cause.** The reconciler, drains and `verify` counted machines.

**The fix.** They count durable places too. See [what fails together](../what-fails-together.md).

**Tests.** `mixed_storage_test.cpp`. The case `durable_step_left_in_memory`.

**What it cost.** A drain of a disk waits while only memory could take its place.
