# Experiments that react

**The problem.** A therapy that begins when a tumour reaches a size could not be written: no rule could see anything of the
whole world, nothing could be added from outside, and a run had to be told its length. All of these were compared on paper;
only the choices in bold were built.

## Who works out what a rule reads

| Option | Cost |
| --- | --- |
| An all-reduce among the nodes | A second tree beside the one that already sums the observables |
| Every node gets the sums, and evaluates the conditions | Every node, even one with no space, must restore the earlier values. The coordinator learns of the last step only when it has been passed |
| **The coordinator, which sends each step's readings in the plan that allows the step** | A plan may not reach further than the shortest lag past the last report |

Plans already bound how far a node may go, so a lag is only a tighter bound, and a model without readings pays nothing. And the
coordinator meets the condition for the end before it plans that step, so it is the last on any layout, and is saved like any last step.

## Conditions are comparisons, not functions

A function would be more general. But it would run on the coordinator's loop, and one that never returned would wedge each
coordinator in turn. Comparisons of readings with numbers, joined by `&&`, cover thresholds; anything else can be computed by
the rules, and observed.

A trigger is four numbers: its condition, delay, period and count. So only the step in which each condition was met is state.

## Where the values are saved

The manifest seemed the place, as the coordinator writes it. But imports, archives, `verify` and the reference all pass states
as parcels and add up their digests, and each would have needed a second path. So the values are a parcel, filed at the origin.
They are known only once every node has reported the saved step, so they go down to node 0 in a later plan, and its part of the
save waits for them. After a restore they come up with the first report, which delays the first plan by one round trip.

A window that `verify --sample` recomputes cannot know what the whole world observed. It takes those numbers from the ledger, and
checks the saved values against them.

## A run that is resumed past its end

An ending sets the run's number of steps. If the user then asks for more, and a recovery goes back to before the ending, it must not
fire again. So endings up to the last announced step are passed over, and all are while history is recomputed.

## A run that continues from its end

`job.sbatch` submits with `--from latest`. Queued twice, it took a run that had ended at step 157 on to 400: the ending fires in one step only, and
the second run began after it. An independent test found that (K10).

| Option | |
| --- | --- |
| The script leaves a file that says "done" | Every other user of `--from` keeps the fault |
| The archive says that its run has ended | Archives that exist already do not, nor does a kept step |
| **Ask the state** | It holds the step in which each condition was met, which tells whether an ending fired in the step that made it. That takes reading the parcels at the origin |

`run`, `submit` and `reference` share that question. A branch, with another seed, model or settings, still goes on, since growing a tissue until
a condition holds and then treating it is what branches are for. So does `halo resume --steps`, as was documented. Both now warn. A request to resume names the ending
that its client knows of, so one that is repeated after a change of coordinator cannot pass an ending that came meanwhile.
Runs that ended under earlier versions lack the mark in their record, so resuming those further gives no warning.

**Tests.** `test_a_run_that_continues_one_which_has_ended_makes_no_step` and `test_a_second_slurm_job_leaves_a_run_that_has_ended_on_its_condition`.
