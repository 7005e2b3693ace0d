# A node with a disk sits out its grace period among nodes with tmpfs

**Found by** an independent test of clusters.

**How it showed.** With two disks and two tmpfs nodes, all idle, a node with a disk took its whole grace period of 60 s to end after SIGTERM. 0.2.0 took 3 s.

**Cause.** A drain waits while too few other nodes have a disk, since a drained node may be wiped. `Reconciler::tie` held a node with notice in the same way,
though it keeps its folder and ends in any case.

**Fix.** That tie is told apart (`Ties::is_needed_disk`), and holds only a node that is listed as drained or draining. One with notice ends once the copies
that can be made have been made and read: after 2 s in this case.

**Test.** `tests/cases/cluster/sigterm_of_disk_node_waits_whole_grace.py`.

**Cost.** None is known.
