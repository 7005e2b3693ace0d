# N2: a finished run has no save to fall back on

**How it showed.** In the check of the promises, two machines were lost after a run had ended at step 353. The run was recomputed from step 10,
with the right bits. P18 promises that the loss of any two machines costs one more save at most.

**Cause.** `end_latest_run` lets go of the save before the last, so that a finished run takes the room of one save.

**Open.** Keeping it would double what every finished run holds on the disks and in the record, which has a limit (H3). It costs only time, so
it has waited behind the bugs that lose data.

**Test.** `test_losing_both_holders_of_a_piece_after_the_end_goes_back_one_save`, which is `long`, and expected to fail.
