# N2: a finished run has no save to fall back on

**How it showed.** In the check of the promises, two machines were lost after a run had ended at step 353. The run was recomputed from step 10,
with the right bits. P18 promises that the loss of any two machines costs one more save at most.

**Cause.** `end_latest_run` let go of the save before the last, so that a finished run took the room of one save.

**Fix.** With four machines or more, a run that is done keeps that save, as one that is stopped does. It goes when another run is submitted, or its room is needed, so it is not
every finished run that takes twice the room, which had been the fear. With fewer machines it would not outlive the loss of two, and local runs stay as small as they were.

**Tests.** `PreviousSave.OutlivesTheEnd*`, and `test_losing_both_holders_of_a_piece_after_the_end_goes_back_one_save`, which is `long`.
The simulation's check for files that are left over now allows the save that the record lists in this way.

**Cost.** The room of one more save, if the disks have it, until the next submission. A resume of another run leaves it, which the check of the promises reported as files that were left over. So does a submission
with `--nodes` in a cluster's first seconds.

**Still open.** Earlier runs have no such save, and are recomputed from a kept step or from their start. `test_losing_both_holders_of_an_earlier_runs_piece_goes_back_one_save` is expected to fail.
Keeping them all has not been tried: nothing tells the size of a new run's first save, for which they would have to make way.
