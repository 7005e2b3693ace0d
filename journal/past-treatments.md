# A branch that would miss its treatment

**The problem.** A base run of 51 steps with `dose=0`, and a branch with `dose=10` whose trigger is `at_step(50)`: the treated arm was the control, with exit code 0.

| Option | |
| --- | --- |
| Refuse any branch with a treatment in its past | Refuses an arm that follows a common induction, which is the usual design |
| Give the treatment late | Not what the model says |
| Run the control beside the branch | Sees rules too, but doubles the cost, and tells only at the end |
| Store a fingerprint of each treatment with every run | Calls the model's functions with invented values at every start, and earlier runs have none |
| Load the origin's plug-in | Naming a model is how a user avoids running a stranger's code |
| **Compare schedules with the stored schema, and effects with the branch's own code under the origin's parameters** | Chosen |

A branch is refused if some treatment that is over is new, changed or switched off by a parameter, and none that is still to come is. An effect is what the function gives at up to 2^18 voxels, plots or agents. It is computed only if parameters differ and a treatment is over.

A parameter may act both in a past treatment and in the rules. halo cannot see that, so `--past-treatments` says it.

**A wrong guess.** A hold that is still in force first counted as to come. An infusion that was moved into the past then passed, since its end, a hold at 0, had moved too. Such a hold was then made new only by its level.

That was not enough. If the origin had no holds at all, the hold at 0 was new, and the arm was again its control. So was one with a curve that had run out. A hold in force is now judged by the
values that the run would give 16 fixed voxels, at the advances before the branch and at those from there to its last step, with `fixed` where no hold is in force.

A control that was branched from a treated run, with `if (treated) world.change_grid(...)`, was the treated arm, since only the branch's own treatments were looked at. An edited source may still drop one: a second phase need not repeat the first.

**What it misses.** A treatment in a rule. An arm that misses its first dose and gets later ones, which cannot be told from a change of dose. An edited function with an unchanged schedule,
unless it acted in the step just before the branch. A start from `--import`.
