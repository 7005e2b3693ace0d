# An old checkpoint was reported to a new coordinator

An independent check of clients' records found it in 0.4.0. The coordinator changed while the next checkpoint was planned. Two adoptions failed with "a node reported a save that was not planned", and the run rolled back.

**Cause.** An adopted node sent its last part again if that was later than the epoch's first step. The epoch expects only the last save that was ordered.

**Fix.** The node sends its part only if it is of that save.

**Tests.** `LongIntervals.ANewCoordinatorHearsOnlyOfTheLastCheckpointThatWasOrdered`, and [the case](../../tests/cases/record/old_checkpoint_is_reported_to_a_new_coordinator.py).

**Cost.** None.
