# `saved` called mixed storage shared

An independent test of the cluster found it in 0.2.0.

**How it showed.** With two nodes of five on shared storage, the step was said to be on it, though two shards were not.

**The cause.** One shard on shared storage named the whole step, and two nodes on it were two places for a copy.

**The fix.** All shared storage is one durable place, and a step is called shared only if all of it is there. See [what fails together](../what-fails-together.md).

**Tests.** `mixed_storage_test.cpp`. The case `saved_event_calls_mixed_storage_shared`.

**What it cost.** The disks take more copies.
