# A node on tmpfs blocked the drain of a third disk

An independent test of the cluster found it. It came with the counting of durable places, and was in no release.

**How it showed.** With three disks, one node on tmpfs and a run that began with `--from`, the drain of a disk waited for ever.

**The cause.** An import has three copies if there are three machines. The drain took that for the number of durable places that it must leave.

**The fix.** A drain leaves as many durable places as the run has copies. The extra copy of an import may be in memory.

**Tests.** The case `memory_node_blocks_drain_of_third_disk`.

**What it cost.** Nothing.
