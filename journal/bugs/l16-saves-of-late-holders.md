# L16: A repair of the record gives up a save whose holders have yet to join

**How it showed.** A reading of `take_saves` suggested it (whose, is not on record), and a developer's unit test showed it. We have not seen it on a cluster. A run that began with an import has two histories, and they meet while some
holders are away. The shorter history's last save was kept only if it could be read at that moment. If the import and the longer history's saves were lost, it was the only state left, and the record no longer listed it.

**The cause.** A save whose holders are late looks like one that is lost. Giving one up costs only time while the run can be recomputed, and that was assumed.

**The fix.** If neither the import nor the last save of the longer history can be read, the other's last two saves become kept steps, whether they can be read or not.

**The test.** `RecordMerge.AShorterHistorysSavesAreKeptWhileTheRunCouldNotBeRecomputed`.

**What it cost.** After such a repair a run may keep two steps that nobody asked for, also if the import was merely late.

## Two saves of one step

**How it showed.** The developer of that fix noted it. The record lists one save for each step. If both histories had saved the same step and neither save could be read yet, that of the later epoch was taken.
If that was the lost one, the other's holders deleted their pieces when they returned, and the run was lost.

**The fix.** A run that began with an import names such other saves as *spares* (`keep_spares` in `cluster/record_merge.cpp`, and `coordinator/facts/spare_saves.hpp`). Nodes keep their pieces, and repairs and drains copy them
while the listed save is not whole. A spare that is whole changes places with a save that is not. It is given up once the listed save has all its copies, or its step is no longer kept.

**Tests.** `TwoSavesOfOneStep` has whole clusters, with either side returning. `RecordMerge.SoAreBothSavesOfOneStep` and `AndThoseOfAThirdHistory` have the merge alone.

**What it cost.** One field in a run's record, which is empty unless two histories have met. A spare takes a manifest's room in the record, and a save's on the disks.
An earlier version ignores the field, and deletes the spare's pieces as before.

**At rest.** The developer of that fix noted that a folder with no node running offered only the listed save, so an export failed although the spare was whole. `SavedRun::in_folders` now takes a spare that is whole
for a save that is not. `SpareAtRest.IsReadOnlyIfTheListedSaveIsNotWhole` failed before. It builds such a record by hand: we have not seen one in a run's folder.

| Option that lost | Why |
| --- | --- |
| Put the other save in `previous_save` | That place may be taken, is given up for room, and is not used to mend a run at rest |
| List both in `saves` | Every reader takes that list to have one save for each step |
| Put off the repair until one is whole | The cluster answers no client until the repair, and both may be lost |
