# An epoch adopts the running steppers

**The problem.** A connection that broke for a moment, one damaged frame, or a new coordinator sent every node back to the last save, although every region was sound and in memory.
A coordinator with notice cost a save and a restore by all, and had no heir. And a lost region cannot be replayed alone unless the others can keep their state through the end of an epoch.

**The design.** A node no longer drops its stepper when the epoch ends. It *holds* it, and the next epoch *adopts* it. The new epoch opens at the step from which a rollback would have begun, and
hears all steps since then once more, from sums that the nodes have kept. So the ledger, the observables and the readings are rebuilt by the code that always builds them, and a new coordinator needs nothing from the old.

| Part | Where |
| --- | --- |
| The protocol, and who may be adopted | `coordinator/epochs/adoption.hpp`, `launcher_adoption.cpp` |
| Logs; asking a peer what it has | `exchange/frame_log.hpp`, `links.hpp` |
| Holding and going on | `cluster/node/participant_adoption.cpp` |
| The plans and the sums that a node keeps | `node/kept_agenda.hpp`, `report_sender.hpp` |
| Taking the agenda over | `take_over` in `SaveTracker`, `BalanceControl` and `FeedbackRelay` |
| The coordinator's way out | `Departures::Way::resign` |

## Invariants

1. A held node takes no frame and no plan, so what it says in the roll call stays true.
2. Every node's plans are a prefix of the furthest node's. Serials go on through adoptions, and an adoption needs the word of all nodes. A node refuses one that knows of fewer plans than it has had.
3. A link takes each fragment once. Counts go on through adoptions, and frames name the present epoch, so none that was on its way can count.
4. A log has no gap. It loses only its oldest frames: at a stored step, or at the cap.
5. A save and the segment after it keep the number of the epoch that ordered them, and an epoch that adopts closes none.
6. The readings that nodes were sent are worked out again and compared, bit for bit, before any further plan goes out.
7. Whatever is in doubt ends in a rollback. So does a fault that outlasts two adoptions with no step made.

## What was weighed

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| A save that is under way | It goes on, under its old id | Dropping it, as the first design had it. Nodes step on beside a save, so a step that the run names or keeps could never be captured again. With `--save-every`, one is nearly always under way |
| Where to send again from | Each outlet asks its peer, in one round trip | Every link's count in the roll call and the Begin, which is some 50,000 entries among 2,000 nodes |
| The epoch in a frame | The present one; logged frames are sealed again | The old one. Late frames of the old connection would then need a rule for duplicates, and the router a second number |
| At the cap | The oldest frames go | All go. A link lacks only the last step or two, so a node whose logs cannot reach back to the save can still be adopted |
| A save at half the cap | Only if saves then take under 1% of the time | Always. With 20 MB of frames in a step, that is a save every 15 steps, and each costs 7 |
| The plans | One merged agenda | The plans themselves, of which there are 25 in a second |
| Models with a solver | They log only what some node may lack, and have no key frames at saves | Key frames for all. Each would rebuild the solver's workspace, and only stand-ins need them, which such models cannot have |
| A link that is mended without ending the epoch | No | It would spare a commit, but every rule about links that keep failing hangs on an epoch's end |
| The leaving coordinator | It resigns while the run steps | A halt and a save first, and then an adoption. The pause would be a save's, and withdrawn steps would have to be adopted too |

## Wrong guesses

- **That a save has one manifest.** The simulator's 225th schedule ended an epoch while the manifest had one copy, and the next epoch wrote another, since the sketch in it had changed.
  Both list the same shards, and every reader already took whichever it found. Deleting one safely would need an order among them that outlasts coordinators, so both stay until the save goes.
- **That blame did not depend on rollbacks.** A coordinator that damaged all it sent used to be found out in the restore after its first bad frame. With an adoption there, the next trial left it without a region, and it failed to store manifests for ever.
- **That a new coordinator has heard the last epoch once it has as many members.** An independent test gave the coordinator notice 40 times, with a spare there. In 6 the spare won the election, made up the number, and took a healthy node for lost.
  The agenda now gives it the names.
- **That a new epoch may begin the interval between saves anew.** A link that broke every few seconds would then put off every save, so nodes tell when the last was ordered.

## Measured

On a shared machine of 32 cores with a load of 50 to 90.

- `churning_spheres`, 2.46 million agents of 224 visible, changing bytes on each of two nodes with `--memory-limit 4GiB`, 120 steps with no save: each node's peak was 3.0 GB.
- The cost to a calm run, against the same commit with no logs, key frames or kept sums. `spheres`, 432,000 agents on four nodes, 400 steps, took 21.6, 20.0 and 16.2 s of processor time, against 20.3, 19.5 and 18.5.
  `spheroid`, which has substances, took 2.3, 1.9 and 1.8 s for 150 steps, against 1.9, 1.8 and 1.8. That noise hides a cost of 1.5%, so the bar is not shown by these. In one profile of each build of `spheres`,
  `Links` had under 0.1% of the samples, copying had no more with logs than without, and the kernel had 8.1% for 7.6%. It needs a quiet machine.
- A coordinator's resignation, on four real nodes: its successor's epoch had adopted them 0.1 s later (one run).

## What is left

- No epoch adopts nodes that have changed since the last save, since one that has left took its sums away. The plans could carry the merged sums instead.
- A second break of one node's links within its term sets it aside, which is a rollback. It could be adopted and then drained.
- An heir that is catching up is dropped with the epoch, and begins again.
- A node that has seen steps withdrawn, as for a stop, is not adopted.
- Logs take memory that a step with many migrants might have used. They shrink only when the state grows.
- When an heir is chosen, its peers close their connections for copies to it. A repair that is on its way there then waits for its time-out, and once held a save up for 10 s.
