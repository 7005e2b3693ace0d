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

## First doses, and rules

Two of those misses gave an arm less than its author meant, with exit code 0: daily doses from step 3, branched at step 6, and `if (self.fires(course)) self->drug += dose`.

**A missed first dose cannot be told from a change of dose.** The two are the same command on the same run, and differ only in what the user intends. So both are now refused, and `--past-treatments` states the intent.
A branch is refused if it would already have given something that its origin has not. To stop, extend or respace a course changes no past dose, and passes. So does a hold from step 0, such as a vessel's oxygen.

**Rules.**

| Option | |
| --- | --- |
| Register each trigger with the world | Changes the public headers, and sees neither `self.step() == 50` nor which parameter is the dose |
| Watch which parameters the branch reads | A parameter is copied in `setup`, and a compiler may load it before the test of the step |
| Replay the past with the new parameters | Costs what the branch saves. And nearly every right branch differs there too, as with a new `wander` |
| **Run sampled agents' rules at each step number, with all else fixed** | Chosen |

Each of up to 64 agents, with its real neighbours, voxels and messages, runs under both sets of parameters with the same random numbers throughout. What then varies with the step is the rule's schedule. A branch is refused
if something begins or ends in its past for four agents (or half the sample), and for none under the origin's parameters; or if the two differ only in the past. Four, because with fixed draws a changed
probability in `step % 10 == 0 && chance(p)` would look like a new treatment of one agent.

No run has had these agents at those steps, and `self.step() - self->born` wraps round. So each agent is tried in a child process, and one that crashes or loops gives no verdict.

Every numeric parameter of the nine shipped models was lowered by a fifth in a branch. Of the 51 branches that were otherwise valid, 50 passed. The other was `network`'s `dendrite_reach`, reported as acting in step 0.
The checks added up to 0.5 s (`cortex`: 0.43 s against 0.11), and 0.9 s for `tumour`, in single runs on a busy machine.

**What is left, and why.** Whether a rule would have done something in the past is a question about a program's behaviour on states that are no longer held, and whether that is a treatment is the user's intent. Neither can be decided.
The trial misses a treatment that goes by an agent's own state, that few agents get, or that a rule repeats with another nonzero dose: that last is the same as an upkeep that is paid every fourth step.

## Declared doses are computed whole

Independent tests found three arms that lacked a dose, with exit code 0. Each lay between the samples: one voxel of 128³, steps 5 to 24 of a curve that was tried at 0, 1 and 30,
and a course whose first infusion began at step 0, which passed for a setting.

| Option | |
| --- | --- |
| More samples | Moves the gap |
| Ask whenever any treatment has fired, and anything differs | Sound and short. But it refuses arms after a common infusion or a common seeding of cells, which can be proved right |
| Try a change on every voxel, with many values | A threshold between two of the values still passes |
| Try a change on a NaN, and see by the processor's flags whether it compares its value | Comparisons for equality raise no flag, and compilers differ in the others. Not built |
| **Compute each past dose whole where its inputs are known, and ask where they are not** | Chosen |

A hold's inputs are a step and a fixed voxel, and an addition's are the origin's seed, a step and a plot. Both are finite, so all are tried, up to 2^27 for each course, and beyond that the dose is unknown.
A change also takes the voxel's old value, which is gone, so it is always unknown. So is everything of an origin whose source differs, or cannot be compared. An unknown dose equals none other.

**The cost.** A branch after any `change_grid` that alters any parameter needs `--past-treatments`, also one that only stops or extends the course. So does an edited source that keeps its past treatments.
Four tests had required such branches to pass on the strength of the sample, and now require the question and then the same result. One had required a refusal of a dose of 0 that is moved within the past. That is now proved harmless, and is compared with the reference.

**What the first form got wrong.** An independent test of it found five bugs, four of them new. A branch that dropped a pretreatment passed for one that stops a course, since the origin had a later dose; now it must drop the later ones too.
Constant holds were compared by their level and not their voxels, and each arm's against its own `fixed`; now the fixed voxels and their levels must be equal wherever a dose was given.
An edited source could drop a past treatment, since the origin then counted as having none; now its stored schedule counts, with unknown doses. And a parameter that was set to its own value counted as changed.

**Rules were still sampled then.** To ask whenever a rule can read the step would refuse every branch of `spheroid`, `network`, `tumour`, `jumpers`, `spheres` and `clustering`, which read it for other ends.
Left to try: replay the origin's past where that is cheap, and ask beyond; or have a run record the first step in which each trigger that a rule asks about has fired.

## Rules need a proof

The sample missed a rule that dosed the cells that were still small in step 3: none was small at the branch.

| Option | |
| --- | --- |
| Try every agent in every past state, at two step numbers | Costs a replay, and still takes a repeated dose of another size for an upkeep |
| Have a run record when its triggers fired | Says nothing of the branch's triggers, nor of `self.step() == 3` |
| Search the sources for `step()` and `fires` | A plug-in may have no sources, and `every` is a trigger's method too |
| **Let the accessors leave a mark in the plug-in, and replay the past if there is one** | Chosen |

The clock's accessors are members of a template, so only a model that calls one has its mark. halo's own headers pace their work by an accessor without one.
With no mark, a rule is the same in every step. With marks of triggers only, and no `at_step`, nothing has fired until a condition is met.
Otherwise the reference computes the past with the branch's model. If that gives the origin's states, the branch is exactly the run that had those parameters from step 0. If not, or if the past is too large, halo asks.

**The cost.** A new `wander` in a model that reads the step for another end now needs `--past-treatments`, unless the model says so with `step_for_pacing`. The first form had that accessor only for halo's headers, and refused the manual's own branch of `spheres`. `network` and `tumour` do act by the step, and are asked. So does an arm of a rule's `at_step` whose past has over 2^24 updates.
Three tests had required such branches to pass on the strength of the sample, and now require the question.

**What is left.** A dose that goes only by an agent's own state, such as its age, is no treatment in this sense: nothing tells it from any other parameter.
Plug-ins of earlier releases have no marks, and the first form took that for a proof: an independent test found a control arm that kept its origin's dose. Their stored sources are now searched for the accessors' names, and without sources they count as reading the clock.

## Trials on the engine

The reference's limit of 2^24 updates refused large arms that began before their dose, and an origin that was itself a branch could not be replayed at all.

| Option | |
| --- | --- |
| List the triggers that `setup` makes | A rule can make its own, or compare `self.step()` |
| Replay windows of the world | A sample, which proves no absence |
| **Replay on the engine, in the client, whatever one machine has computed** | Chosen |

A large past is computed once, and compared with the branch's first state. Only if that differs, or the past is small, do both arms run side by side.
For an origin that is a branch they do so from its first state, and the run before it, whose seed and settings a branch now records, must arrive at that state with the arm's new values.
The first form used the origin's own seed there, and so tried a past that never was.

**Doses by an agent's own state.** Every changed parameter of a process changes the past, so that cannot be the test. But a process also acts in the branch, and a dose that is over does not.
So each changed parameter is set back by itself, and both run from the branch's first state. Most part in the first step, which ends the check. One that does not, and that changes the past, is refused.

**What is left.** A dose by age that comes again in the branch is, as a program, the same as a process with a period; the new value holds from the branch on, as the manual says.

## What cannot be tried is asked

Three things still passed with no trial: an edit of a rule's text, an idle parameter whose past could not be computed, and any parameter of a state that was too large.
To ask in all of them had been tried or weighed, and refused ordinary arms. But the two halves of the test differ. That a change *did not act* in the past takes the whole past. That it *does act* in the branch takes one witness, which a sample can be.
So each change now needs one of the two proofs, and the work went into finding witnesses.

**An edit** is one more change, tried with the origin's values.

| Its control | |
| --- | --- |
| None: the edit must leave the past as it was | Refuses every second phase, such as a faster growth. It is kept for when there is no control |
| The origin's plug-in, always | Runs a stranger's code, though a model was named |
| The same, confined | The engine needs far more of the kernel than a `setup` does, and the child has the cluster's key in its memory. Not built |
| **The origin's plug-in, if the user's cache has those very bytes, or it is shipped** | Chosen: whoever edits a model has usually built it |

Equal machine code, as after an edit of a comment, needs no trial. Only states and endings are witnesses for an edit, since a new observable would hide a dose.
An independent test found two mistakes in the first form. An edit of a mere default was asked about where the past is gone; it now passes if it has replaced just one word for each changed default.
And an old value that the edited range no longer took failed its trial, which counted as an effect; such a value is now a part of the edit.

**A large state** is cut into boxes, which are read one at a time. The first ones take many steps, for a late effect, and the others four, for a rare one, up to 2^25 updates in all.
The first form stepped them on the engine, which holds whole grids, and so asked about every parameter of a large `clustering`. The reference holds only a box's voxels. Substances cannot advance there, so their rates and the agents' deposits are compared. A failure in a box is no witness,
since its agents lack neighbours: every box of `cortex` broke a link. Such a box is tried again, and sheds a layer in each step. Nor is a shortage of memory, which used to count as a difference. A change that is seen in a declared treatment's schedule or dose needs no state at all.

**An idle parameter with no past** was the case of the untreated arm: a duration does nothing where the dose is 0.

| Option | |
| --- | --- |
| Keep the first state in every archive of an import | Exact, but doubles the archive, and helps no archive that exists, nor a chain of jobs |
| Keep a small one with the model | Every import would pay for it, and large ones would still be open |
| Try it with each other parameter switched on in turn | A model with several routes then excuses a dose by the route that was not taken |
| **Try it with the origin's other values, and switch zeros on only to compare declared schedules** | Chosen |

With the origin's other values it is as if the user had made two branches at one step, each of which passes.

**Two zeros.** An independent test set both factors of a past dose to 0, and each was idle beside the other, in the past too. The idle ones are now also set back one after another, which ends at the origin's values.

**The cost.** Some harmless branches are asked. From an archive of an import: a parameter that does nothing in the arm, with the origin's values or its own, and sets no schedule. An edit that changes the past, if CMake, another user or
another release built the origin. Any parameter of a rule, if the model declares outside calls. A reaction's rate, if the state is too large. An edit that is idle at first now has the past computed again, and so has a parameter that no window shows.

**What is left** is the limit of the test itself. A change that acts in the branch holds from there on, even if it would also have given a dose before, and an edit is not split into its lines.

## An edit is proved or asked

**The problem.** An edit passed if it was seen to act in the branch, so one that acted hid another that was over. The verdict also depended on the cache, which decided whether the origin's plug-in could be run.
With an empty cache, a branch from step 0 whose `populate` made 300 cells ran with the origin's 100, and exited with 0. A plain edit of a growth rate passed with the cache, and was refused without it.

| Option | |
| --- | --- |
| Split an edit into its lines, and try each | Lines do not compile alone, and one line can hold two changes. Not built |
| Ask about every edit | Sound, but asks about a comment, a new observable and a treatment that is still to come |
| **Pass equal machine code, or an edit that arrives at the origin's state. Ask about any other** | Chosen. It is the path that a missing plug-in took, so the origin's code is never run |

**The wrong guess** was that asking about ordinary edits costs too much. "From here on" and "as if from the start" are one command, so that input is ambiguous, and the answer is one word. It now has a plainer name, `--from-here`.

The proof starts from the edited model's own first state, never from one that the origin was given. The origin's code has filled the gaps of an import, with its members' defaults and its grids' first values, and has made all of a state that came from step 0 of another run.
So an edit after an import or a change of seed is always asked about, even one of a mere default, which `--set` can give instead.

**A refusal took nearly as long as the run.** With 3 million agents and a rule that tests for step 0, a user's test got it after 54 s, for a run of 64 s. Whatever one machine had computed was computed again.
A limit in seconds would give two machines two verdicts. So the limit is 50 million updates by the origin's ledger, and beyond it halo asks before it computes anything. Each trial of the steps to come has the same limit, where it had 268 million and twice the past.
The cost is that a harmless arm of a large run is asked too.

This deletes the lookup of the origin's plug-in in the cache, the count of replaced words, the test for an edit of defaults, and the trials' switch for observables. It adds one function of 15 lines.
