# One failed save ended all checkpoints

An independent test of the cluster found it. 0.2.0 has it too. The disks were full for a moment. After that a run with `--save-every` stored no unannounced checkpoint until its next fault, which then cost all steps since.

**Cause.** An epoch that follows a failed save stores none, so that a checkpoint which does not fit cannot keep the run from its next announced step. That held for the epoch's whole life.

**Fix.** After 30 s the epoch looks at the disks again, and goes on with its checkpoints once they have room for four saves. Disks may have less room than they say, so that rest is four times as long each time, until a step is announced.

**Test.** `FarApartFaults.OfFullDisks...`, and [the case](../../tests/cases/cluster/failed_save_ends_all_checkpoints.py).
**Cost.** Disks that keep refusing what they have room for cost a few more rollbacks between two announced steps.
