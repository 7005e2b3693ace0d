# Making a fault cost seconds

**The problem.** On 8 nodes of a million agents of `cortex`, with each lost machine replaced at once, ae355da kept 48% of its speed with a kill every 30 s,
and none with a kill every 10 s or a silent loss every 20 s. If 5% of 2,000 spot servers went in an hour, that would be one in 36 s. The aims were 75%, 40% and 50%, at no cost to a run without faults.

## Where the seconds went

We expected the interval between saves to be the cause, and a cheaper kind of save to be the cure. **That was wrong.** The interval was [already Young's](save-interval.md).
These are from the logs of 2a723ab8 with a kill every 20 s, on a machine so loaded that a step took 160 ms:

| What | Cost | How often | Now |
| --- | --- | --- | --- |
| A rest, to tell whether the model kills the nodes, and then single steps | 6 s, and slow steps | 3 of 6 faults | A step that was reached ends that suspicion, where it took a saved one |
| A replacement was set aside for its predecessor's death | An eighth of the speed, for 20 or 40 s | 2 of 6 | Only if its predecessor died young too |
| The epoch began 0.1 to 1.4 s before the replacement had come | Survivors read the lost region, and then handed it over in 13 s or more | Each fault with no rest | [The restore begins anew](#the-lost-region-goes-whole) |
| The lost node had led etcd, and the commit went with it | 4.3 s | 1 of 6 | Sending it again each second gives 2.1 to 2.4 s |
| The restore | 0.9 to 2.1 s | Each | The same |
| The first save after it came at four times the *forecast* cost, and was paced | Saved after 11 to 12 s | Each | The measured cost is remembered, and the save is not paced |
| A lost coordinator's lease, and its successor's wait for the members | 6.5 to 7 s | 1 in 8 | [The same](#left-as-it-is) |

The first feeds itself: a rest puts the next save off, so the next fault finds no save, and rests again.

## Two designs

**Points of recovery** are states that are stored between the saves, and not announced. **Replay** recomputes only the lost region, from frames that its neighbours have kept, while the others wait.

### Points of recovery: kept, but they are not cheaper

What a save costs is compressing the state, sending it and writing it twice. A point of recovery needs all of that, since it must outlive its machine. It could leave out only
the manifest and the commit, which take 20 to 80 ms and hold no step up. An announced step, moreover, outlives the coordinator and has its copies repaired.
So a run that chooses its own interval just saves, and announces, as often as its faults call for.

A run with `--save-every` must announce only those steps, and lost all since the last at every fault. It now stores unannounced checkpoints on the same schedule, from its first fault on. They
existed for joins, so this is a dozen lines. In the simulator, with a save every 1,000 steps and a fault every 300, such a run could never get on, and now loses at most a checkpoint's 43 steps and those under way.
They are left out unless the disks have room for four saves, since a failed one would cost a rollback to the saved step.

### Replay: measured, and not built

[region_replay.cpp](experiments/region_replay.cpp) runs eight real steppers, keeps one's frames, and makes its region again from them alone. The digests were equal.
These are processor times on the loaded machine, one run each, for a region of a million agents:

| | `cortex` | `spheres` |
| --- | --- | --- |
| A region in memory | 478 MB | 340 MB |
| Frames to keep, for each step | 0.34 MB | 0.65 MB |
| All roll back: restore; step | 0.56 s; 83 ms | 0.60 s; 102 ms |
| One node replays | 0.85 s; 111 ms | 0.31 s; 77 ms |
| A seventh of the region, as if the survivors shared it | 0.11 s; 12.6 ms | 0.07 s; 14.7 ms |

**Replay by one node gains nothing.** The others wait for as long as they would have stepped. Shared, it is 6.6 to 7 times as quick, and a longer interval then pays.
This is what follows by arithmetic, at the best interval for each, with a save of 0.5 s that is safe 1 s later, a restore of 1 s (0.3 if shared), 0.2 s to notice a kill and 4.2 a silence.
Replay must then hand the region to the newcomer, for 1 s, and save, since the frames that the lost node kept for its neighbours are gone.

| Useful share | Kill every 30 s | Silent every 20 s | Kill every 10 s |
| --- | --- | --- | --- |
| All roll back | 76% | 52% | 53% |
| Shared replay | 86% | 62% | 68% |

Against that gain:
- A frame patches its receiver's ghosts by slot, from the epoch's first state on. So every save would need a full frame on each link, and each helper would have to decode all frames and pick out its part. The prototype does neither, so its third row is a bound.
- The frames between two calm saves, some 800 steps, take 0.6 to 1.5 times the region's memory. They could be kept only after a first fault, or on the disks.
- Survivors stop with their blocks at different steps, and their ghosts from the lost node in slots that a replay numbers differently. An epoch would have to outlive a fault, which today's whole design rules out.
- Two losses at once, a lost coordinator, a damaged frame and a solver's rounds still need the rollback. So nothing could be deleted, and we reckon on 1,500 more lines.

It is the thing to build if faults ever come every few seconds at full size, where hundreds of survivors could share a region.

## The lost region goes whole

A launch already gave a lost region to a newcomer, but the newcomer was never there yet.

| Option | |
| --- | --- |
| Wait for a replacement | Costs every recovery that gets none, which on real clouds is nearly all |
| Save and restore when it comes | Costs about as much as handing over does |
| **Begin the restore anew if it comes, with its model loaded, before that has ended** | Costs less than one restore, and nothing if none comes. Only once, or a trickle of nodes could hold a run up |

A machine that comes later joins as before. A node that is restarted within its restore's time reads its own region from its own disk.

## Deadlines

A drain moves its region at a quarter of each step's time, at an assumed 13 ns a byte, and each of its five stages waits for the plans that have run ahead.
Each join begins that anew. With a replacement for each drained node, three drains on the loaded machine took 77, 52 and 27 s, and ended only because a fault ended their epoch.

With a deadline the region goes in 16 steps, and copies are not paced. That is still about a hundred steps in all, so if half of the time passes, the run saves and restores without the node, as it does for a coordinator.
Always doing so would be simpler, but stops 2,000 servers for one. Half is a guess, which leaves the save 12 to 15 s of a cloud's notice.

On SIGTERM a node only *asks* to leave, in its heartbeats. If it left by its own word, a cluster that is shut down would pass its seats round until its time was up.
It gets no row in the table of nodes, whose states only rise, and so there is nothing to undo when it returns.

## Two tests that passed by luck

- A client waited for a lost history. We blamed the replay's wait for the run's next save, mended that, and the test failed. The replay also took the gap that had been due longest, and not the one that was asked for.
- Each arrival cancelled the admission of ready newcomers. Mended, that test failed too: plans ran 50 steps of 0.47 s ahead, because the simulated nodes report modelled times. The window is now also bounded by the coordinator's clock.
  Admitting with no wait for further arrivals was tried as well, and did not mend it.

## Results

**The aims were not met, nor measured on a machine of usual speed.** Four clusters of 8 nodes ran side by side on 32 virtual cores, which that day made only 5 to 7 steps a second, a half to a third of the expected.
So a restore with its first step took 3 to 4 s. Each figure is the net steps of 80 to 100 s, over those of 42 s without faults beside it. Each run begins with a fault, 40 steps after an import.

| Useful share | 2a723ab8, one run | Now, three runs | Aim |
| --- | --- | --- | --- |
| A kill every 30 s | 28% | 51, 47, 60% | 75% |
| A silent loss every 20 s | 4% | 6, 16, 21% | 50% |
| A kill every 10 s | 11% | 0, 6, 1% | 40% |
| A drain with no deadline every 15 s | 76%; they took 18 to 47 s | 83, 63, 81%; 17 to 53 s | |

"Now" includes the patch that sends commits again. Only four runs came to the step that we had chosen to compare; their digests were equal. One `verify` of each version failed, after drains and after kills every 10 s, and its reason was not kept; three more, during which drained nodes were killed, were cut off.
With a quarter of the agents, on our loaded machine at about 22 steps a second, a kill every 10 s left 10 steps a second, in one run.

**The cliff has moved, and is still there.** A run gets on only if the time between two faults covers a restore, four times a save's cost, and the save: on that machine 12 to 19 s.
Short of that it does not pass the step of the last loss either, so the rest of 6 s comes back, in a quarter of those faults. The next things to try are a first save after one cost, and not four,
once two faults have had no save between them; and no rest while lost machines are being replaced. [The timeline](churn-timeline.md) has what came of them.

## Left as it is

- **A killed coordinator costs its lease.** Its followers see their connections refused, and could stand at once. But a firewall looks the same, a lost machine refuses nothing, and of 2,000 servers it is one.
- **A save in the middle of a join** has a node with a sliver of a region, which it keeps after a restore until the balancer acts.
