# One failed save ended all checkpoints

An independent test of the cluster found it. 0.2.0 has it too. The disks were full for a moment. After that a run with `--save-every` stored no unannounced checkpoint until its next fault, which then cost all steps since.

**Cause.** An epoch that follows a failed save stores none, so that a checkpoint which does not fit cannot keep the run from its next announced step. That held for the epoch's whole life.

**Fix.** After 30 s the epoch looks at the disks again, and goes on with its checkpoints once they have room for four saves. Disks may have less room than they say, so that rest is four times as long each time, until a step is announced.
A test of the fix had disks that showed room and refused all the same. Each new try then cost a rollback, and the second [dropped the stored checkpoint](../../tests/cases/cluster/second_try_of_a_checkpoint_drops_the_last.py). So there is a new try only if the disks looked full and none is over its quota, and it drops nothing.

**Test.** `FarApartFaults.OfFullDisks...`, and [the case](../../tests/cases/cluster/failed_save_ends_all_checkpoints.py).
**Cost.** After a failure on disks that showed room, there is still no checkpoint until the next fault.

The rest and its timer have since gone: [a checkpoint that fails is dropped](../dropped-checkpoints.md).
