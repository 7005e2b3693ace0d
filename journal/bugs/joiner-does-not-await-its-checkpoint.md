# A joiner cost the steps before it came, if its checkpoint was slow or dropped

A review of the changed fault tests suspected it in 0.4.0, and an independent check of clients' records showed both forms. The node joined with nothing stored. When it was killed, the run went back to step 0, against P62.

**Cause.** A newcomer waited for a *try* of its checkpoint, and for 30 s or so. That limit had been added [so that seed 100120920083 would pass](ten-failing-schedules.md).

**Fix.** A newcomer waits until a state is stored. A dropped checkpoint is tried again after 4 s, and then ever more rarely, down to once a minute. Only if the disks have no room for any save does the node join at once, since its disk may be what can save those steps.

Our first form added up the room of all disks, and an independent test of the fix broke it. With two machines and one full disk, a third never joined, and the next announced step failed.
A machine's room now counts for one copy at most. The node also joins if tries have failed for a minute, and some disks work but too few. Either way a state is stored as soon as it is in.
`DroppedCheckpoints.LetANewcomerInBesideTheOnlyDiskThatWorksAndAreThenStored` and [a case](../../tests/cases/record/joiner_waits_for_ever_beside_full_disk.py) show it.

The seed's checkpoints were slow because of their rows: the steps beside one save recorded more for the next. [Rows now call for a save, and hold the steps up](rows-outlast-a-notice.md), so none grows that long.
The seed passes with its limit unchanged. But its schedule has shifted, and no longer shows the wait as it did.

**Tests.** `SlowCheckpoints.AreAwaitedByANewcomerWhichThenCostsNoEarlierStep`, `DroppedCheckpoints.AreTriedAgainForANewcomerWhichThenCostsNoEarlierStep`, and the cases of a [slow](../../tests/cases/record/joiner_beside_slow_checkpoint_costs_earlier_steps.py) and a [dropped](../../tests/cases/record/joiner_after_failed_checkpoint_costs_earlier_steps.py) checkpoint.
`DroppedCheckpoints.DoNotKeepANewcomerOut` was wrong: it required a join while every checkpoint failed, which P62 forbids. The second test above has its faults, and requires no rollback and a join once they end. `DoNotKeepOutANewcomerWhoseDiskIsNeeded` has its purpose.

**Cost.** A newcomer idles for as long as checkpoints fail although enough disks seem sound, or none does.
