# `saved` counted memory as a disk

An independent test of the cluster found it in 0.2.0.

**How it showed.** With one node of four on tmpfs, the event said two machines on disk of a shard that was on one.

**The cause.** A shard was on disk if any copy was, and the node's own memory was one of its two copies.

**The fix.** The shard goes to two disks, and only those are told. See [what fails together](../what-fails-together.md).

**Tests.** `mixed_storage_test.cpp`. `test_storage_kinds.py` had pinned the false claim. The case `saved_event_counts_memory_as_disk`.

**What it cost.** Such a node's shards have three copies.
