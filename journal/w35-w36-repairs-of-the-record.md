# W35 and W36: wrong answers after a repair of the record

An independent tester of the operator's tools found both on real processes. Two of four machines were down while the others took orders. Then those were down, `recover` was given, and they returned. No saved step was lost.

## W35: a confirmed resume was dropped

**How it showed.** The lost side had confirmed `resume --steps 5000`, and the stale side finished the run at step 4000. After the repair a watch said "done" there. A resume that had made the run the latest was dropped too,
so commands without `--run` read another run.

**The cause.** The merge took nothing from the other history if the further one was done, but listed its orders as obeyed. A later stop also lost the `--steps` of the resume before it.

**The fix.** The later command brings its last step, and a run that is done goes on to that, or is stopped if that command was a stop. The step at which it was done is kept. An ending by the model, and a failure, still stand.
The higher activation is always taken (`take_command` and `take_activation` in `cluster/record_merge.cpp`). Three tests named `RecordMerge.ALost...` show it.

**What it costs.** A run that a client was told is done can be active again, and keeps one more step.

## W36: an earlier run stopped the one that was submitted after `recover`

**How it showed.** The recovered side took a run, and restarted. The named machines returned with an older active run, which stopped it and became the latest.

**The cause.** The user's new runs were known only by the present branch, and each restart begins another. Then the counts of two unrelated lines were compared.

**The fix.** Activations begin at 2^20 times the store's generation, which `recover` raises by 1,000, or above a later generation that a client has told of (`make_latest` in `cluster/run_ids.hpp`).
`TwoSides.ARunThatWasBegunAfterTheOperatorsWordGoesOnAlsoIfTheNodesHaveRestartedSince` shows it.

**What it costs.** A few bytes for each run, and no new field.

## W36 again

**How it showed.** An independent tester of that fix put the witnesses back to a snapshot, so that they founded the lost generation's number again. `recover` founds none on a cluster that works, and the earlier run won.
The fix's developer had noted another case: an earlier run that returned as active became the latest if the later one was done, since an active run must be the record's last. The tester reached that with a run that W35's fix had made active again.

**The fix.** A record that gives up a run, a step or an order counts activations from the next generation (`RunSearch::advance`). A run that returns as active is stopped if one that has ended was begun on the present branch
(`leave_one_active`). A later generation counted too at first. That was undone: another independent tester had it stop a run that was at work, for an earlier one that a recovered side had finished.
`RecordMerge.NorIsItStoppedForAnEarlierOneOfARecoveredSide` shows that.

**Tests.** `TwoSides.AlsoIfTheDisksHaveGoneBackAndFoundedTheSameGenerationAgain` and `RecordMerge.AnActiveRunThatReturnsDoesNotDisplaceALaterOneThatIsDone`.

**What it costs.** Such a run went on by itself, and now needs `halo resume --run N`.

## What remains

A generation is no clock. If two sides take runs at the same time, or all disks go back and no client tells of it, the latest run may be the earlier. The other, if it was active, is stopped and says why.
Nothing passes between such sides, so only the machines' clocks could order their runs. `RecordMerge.OfTwoSidesThatBothTakeRunsTheLaterRunGoesOn` shows it, and is expected to fail.

And if the cluster has restarted since its later run ended, an earlier one that returns as active goes on and is the latest. The records then look just as in the case that was undone. A command without `--run` could be refused there, as for a
rival; that has not been tried. The second half of `AnActiveRunThatReturnsDoesNotDisplaceALaterOneThatIsDone` is expected to fail.
