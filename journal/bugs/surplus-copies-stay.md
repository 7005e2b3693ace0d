# Copies that were made while a machine was away stayed

The manual of 0.2.0 admitted it.

**How it showed.** Each restart that took some seconds left a further copy of that machine's share of every kept step, for good.

**The cause.** The reconciler only added. An order to delete a copy of a needed file is unsafe if it comes late, or if two coordinators each pick another copy.

**The fix.** The node does not believe the order. It first refuses new readers of its copy, then has all copies that are to stay read in full, and only then deletes. Of nodes that rely on each other, the last to begin finds the other's copy withheld.
A copy is surplus if the policy finds no lack without it, and no rack or pair of machines gets worse. The reconciler waits until every holder has been there for 30 s, nobody reads the run and no node drains.

**Weighed.** A fixed order of the nodes for each file is safe too, but cannot heed racks, and trusts copies that may have rotted.

**A wrong guess.** The model's copies looked surplus as well. But every node that steps a run writes that file again, so it was deleted and written in a loop.

**A regression.** An independent test of this fix had two disks join a cluster on shared storage, whose copies there then went as surplus. But a step that was told as shared must outlive all machines. Up to `--copies` on shared storage now always stay: `cluster/shared_step_is_deleted_from_shared_storage`.

**Tests.** `surplus_test.cpp` and `surplus_copies_test.cpp`.

**Cost.** Each deletion reads the other copies once, on their own disks.
