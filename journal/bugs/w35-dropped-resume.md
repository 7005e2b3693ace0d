# W35: a repair of the record dropped a confirmed resume

An independent tester of the operator's tools found it on real processes. Two of four machines were down while the others took orders. Then those were down, `recover` was given, and they returned. No saved step was lost.

**How it showed.** The lost side had confirmed `resume --steps 5000`, and the stale side finished the run at step 4000. After the repair a watch said "done" there. A resume that had made the run the latest was dropped too,
so commands without `--run` read another run.

**The cause.** The merge took nothing from the other history if the further one was done, but listed its orders as obeyed. A later stop also lost the `--steps` of the resume before it.

**The fix.** The later command brings its last step, and a run that is done goes on to that, or is stopped if that command was a stop. The step at which it was done is kept. An ending by the model, and a failure, still stand.
The higher activation is always taken (`take_command` and `take_activation` in `cluster/record_merge.cpp`). Three tests named `RecordMerge.ALost...` show it.

**What it costs.** A run that a client was told is done can be active again, and keeps one more step.
