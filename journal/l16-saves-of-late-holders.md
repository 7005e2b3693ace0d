# L16: A repair of the record gives up a save whose holders have yet to join

**How it showed.** A reading of `take_saves` suggested it (whose, is not on record), and a developer's unit test showed it. We have not seen it on a cluster. A run that began with an import has two histories, and they meet while some
holders are away. The shorter history's last save was kept only if it could be read at that moment. If the import and the longer history's saves were lost, it was the only state left, and the record no longer listed it.

**The cause.** A save whose holders are late looks like one that is lost. Giving one up costs only time while the run can be recomputed, and that was assumed.

**The fix.** If neither the import nor the last save of the longer history can be read, the other's last two saves become kept steps, whether they can be read or not.

**The test.** `RecordMerge.AShorterHistorysSavesAreKeptWhileTheRunCouldNotBeRecomputed`.

**What it cost.** After such a repair a run may keep two steps that nobody asked for, also if the import was merely late.

**What is open.** The record lists one save for each step. If both histories have saved the same step and neither save can be read yet, that of the later epoch is taken, and it may be the lost one.
`RecordMerge.SoAreBothSavesOfOneStep` shows it. The other could go in `previous_save`, but that place may be taken, is given up for room, and is not used to mend a run at rest.
A sound fix lets a save name a spare manifest, which the coordinator swaps in once it is whole. That changes the record's format, and has not been tried.
