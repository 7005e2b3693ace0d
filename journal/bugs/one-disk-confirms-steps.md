# One disk beside memory confirmed steps unasked

An independent test of mixed storage found it, with two leads.

**How it showed.** A cluster with one disk and two nodes in tmpfs announced steps on "1 machine". A stop or `forget` was confirmed on one disk while the second was away. And `--allow-memory` on any one member, even a drained one, let every node's memory count.

**The cause.** The number of disks that a confirmation takes followed the members that were there. One copy on shared storage also counted for all machines that held the file.

**The fix.** The number is fixed: `--copies`, or two for a stop or `forget`. The option belongs to a node's copies, and no longer to the cluster, so placement and repair seek the nodes that count.

**Tests.** Three in `mixed_storage_test.cpp`, one in `test_storage_kinds.py`, and the simulator's audit of each event. Tests that ran on one disk now give the option, and check what they did before.

**Cost.** Such a cluster waits after an upgrade, and says so, until it gets a disk or the option. A stop waits while one of only two disks is away.
