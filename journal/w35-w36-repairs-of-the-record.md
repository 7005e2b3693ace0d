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

**What it costs.** A few bytes for each run, and no new field. It is no clock: if two sides take runs at the same time, or all disks go back and no client tells of the later generation, the run that goes on may be the earlier.
The other is stopped, and says why.
