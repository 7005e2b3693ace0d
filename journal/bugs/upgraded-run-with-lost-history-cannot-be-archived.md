# An upgraded run that had lost its history could not be archived

**Found by** a reading of the code.

**How it showed.** `halo archive` failed, and advised a `halo resume` that could not recompute the rows. The sound last step stayed on the run's own disks.

**Cause.** An archive needed the whole history, and this release may give other bits than the one that computed it.

**Fix.** The step is archived with the observables after the loss, and the command says so and exits with 1, as it does for lost rows of a recording. Whoever opens that archive is warned. A cluster first tries to recompute them. Rows before the loss go too, since a series with a gap would pass for a whole one.

**Test.** `tests/system/test_upgraded_steps.py`.

**Cost.** An earlier release's history is read twice.
