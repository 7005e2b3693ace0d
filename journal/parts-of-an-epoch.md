# The parts of an epoch

**The problem.** One class, `Epoch`, planned steps, saves, halts, joins, memory maps and feedback. It had over 50 data members in two files, and its state was a set of flags.
A review found that its hardest function had eight named conditions and no comment. No part could be tested without a simulated cluster.
Recovering one region without a rollback needs an heir that takes a node's place, and an epoch that adopts running steppers. Each would have added flags.

## The split

| Class | Owns | Its states |
| --- | --- | --- |
| `StepPlanner` | The planned, reached and final steps; halts; rests; the model's mistake | `stepping`, `halting`, `withdrawing`, `withdrawn`, `finishing`; and a pace: `ahead`, `single`, `resting` |
| `SaveTracker` | The one save, its cost and schedule, the disks for the next, the recording's segments | `planned`, `reached`, `taken` |
| `Roster` | The topology and the one before it; newcomers and leaving nodes | Steady, or with a change under way |
| `FeedbackRelay` | Readings, conditions, global values, and the model's end | |

`Epoch` hands reports to them, and sends their plans. Only it has the network and the clock.

- **Five conditions became one ordered value.** A halt, a rest, the job, the schedule and the roster each want no save, a checkpoint or an announced step. The greatest wins (`SaveKind`).
- **The planner knows no epoch number and no name.** An epoch that adopts steppers can so take its position from the old plans. Its plans get their number where they are sent.
- **The roster changes in one way,** by naming the team that steps from some step on. The tracker asks whether any node has gone, where it compared the sizes of the teams, so one node may replace another.
- A pause before a suspected step is now a *rest*, and a balancer that plans no move is *frozen*. Both were "holds", as a reader's pin is.

| Option | |
| --- | --- |
| One enum for halts and rests | They overlap: a stop may come during a rest, which `status` reports until its time is up |
| A planner that takes a struct of facts, with no reference to the tracker | Planning a save changes where the ledger fills next, in the middle of the planner's loop |
| The balancer inside the roster | It moves cuts all the time, and nodes change seldom |

## That nothing changed

The full narration of 209 schedules, 70,066 lines with every fault, log line and time, is the same byte for byte before and after. They are the 147 seeds that have ever failed, and three to five of each of 18 families.
They show no rest and no lack of memory. The unit tests on simulated clusters have those, and pass unchanged.

Nineteen unit tests play the nodes' reports against the parts alone. The classes have 1,332 lines, where `Epoch` had 853. Most of the difference is declarations and the reasons beside the guards.
