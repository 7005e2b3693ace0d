# A run that held still for good

[A rule that kills its node](bugs/a3-rule-takes-every-node.md) is told from machines that die by a *hold*: after a loss in a known step, the next epoch
stands still just before that step. Under churn a sound run could then stand for ever, while `status` said that its nodes were stepping.

**How we knew.** Eight nodes of `cortex`, and a node killed 1, 1, 1, 4, 15, 60 and 60 s after each recovery: in two of three runs no step was saved again.
`ALossWhileTheRunHoldsStillEndsTheSuspicion` shows it in the simulator: with the suspicion on step 33, the old code stood at 31 after one more loss.

**The cause** had three parts.

1. The survivors report the last step that the plans allowed. During a hold before step S that is S - 1, and it was taken for a loss *in* S - 1. So the next hold came a step earlier.
2. A hold lasts five times as long as the epoch before it, which included that epoch's own hold: 6, 30, 150, 300 s. With faults more frequent than that, every hold was cut short.
3. Nothing was saved during a hold, so each loss also gave up all the steps before it.

| Option | |
| --- | --- |
| Leave the holds out of an epoch's length | Ends the growth, but the run still walks backwards while losses come within 6 s |
| Tell the nodes of a hold, so that the survivors can report it | A new field in the plan and the heartbeat, for a fact that the record already implies |
| **A loss in any step that some epoch has completed ends the suspicion** | Chosen. An exact loss in S proves that every call of the steps before S has returned. It extends the rule that already held for saved steps, and covers the hold, with no new state |

The epoch also saves the step before the hold: announced if the run names no interval, and otherwise as a waypoint, so that `--save-every` still lists
exactly the steps that were asked for. The run's `reason` says that it holds, for how long and why, in `status` and `watch`.

**Afterwards** the same kills ended with the run done. A rule that kills its nodes still fails the run at the fourth (`ARuleTakesFourNodesAndThenFailsTheRun`).

**What it costs.** One more save in a case that needs three losses. A machine that dies by chance during the hold resets the count for a guilty rule, which then takes up to four more nodes.
