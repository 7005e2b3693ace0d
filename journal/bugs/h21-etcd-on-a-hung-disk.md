# H21: A node that ran etcd hung with its disk

**How it showed.** A node's file system was frozen. The node fell silent and was dropped, and `halo drain` then knew no such node. Earlier tests had held up only the syncs. An independent tester of the fixes of L3 and H10 found it.

**The cause.** `RealEtcd` made and removed its files, and waited for the member to end, on the node's loop.

**The fix.** A thread of its own does that. Stopping waits for it for half a second, so that the ports are free for the next offer, but not while an earlier stop is still held up.

**The test.** `test_a_node_that_runs_etcd_stays_in_touch_while_no_file_can_be_removed` in `test_lost_disks.py`.

**What it cost.** One more thread.
