# Where a recovery's time goes

**The problem.** The main job on 64 machines took twice as long with three faults: a power loss at step 400, a destroyed machine at 650, and the
coordinator paused for 25 s at 850. The aim is 1.7 times, which leaves about 90 s for all three.

[recovery_trial.py](experiments/recovery_trial.py) runs the same faults on 8 real nodes of the same size (`cortex` at scale 12.75), and prints a timeline.
The machine was shared, at a load of 30 to 85 on 32 cores. So steps and bytes below are measured, seconds are rough, and **no ratio of wall times was measured**.

| Part | Before | Now |
| --- | --- | --- |
| Noticing a silent machine | 3.7 to 4.2 s | The same |
| Replacing a paused coordinator, up to the new epoch | 6.4 to 9.7 s | The same |
| Steps made again at the first fault | All 400, which took 20 s | [The same](#the-first-save) |
| At the second and third | 49 and 21 | 49 and 29 |
| Restoring, on the slowest node | 0.5 to 1.8 s | 1.9 to 2.1 s, at two to three times the load |
| Memory of the fullest node after the third fault, against the others | 1,261 MiB against 680, for 20 s | 796 against 732 to 793 |
| A step in that time, against before the fault | 275 ms against 180 | Hidden by the load |
| Taking back the machine that had lost its power | An epoch that failed, 20 s of probation, and one more save and restore | One epoch |
| Saves in the run, against 2 without faults | 17 | 17 |

## An heir of two regions

Survivors kept all their space, so one of them took the whole lost region, and everyone waited for it. The idea was that the balancer would soon even that out, and that
reading from the own disk is what matters. But the balancer rightly distrusts a new imbalance, and then moves agents through the very core that is too slow.

Cuts can move for almost nothing while the state is being read anyway. This is for equal boxes on 64 nodes, in regions, as the mean over all nodes that may be lost:

| Excess that is tolerated | Heaviest load | Most that one node gains | All gains | Nodes that gain |
| --- | --- | --- | --- | --- |
| 1, as it was | 1.97 | 1.00 | 1.0 | 1 |
| 0.25 | 1.25 | 0.72 | 1.7 | 7 |
| 0.1 | 1.10 | 0.67 | 2.4 | 27 |
| **0.05** | 1.05 | 0.65 | 3.0 | 47 |
| 0 | 1.00 | 0.63 | 3.8 | 63 |

We had expected a trade between even loads and a quick restore. There is none: a restore ends with its slowest node, and that one now has *less* to fetch. Survivors still keep
97% of their space on average. A tolerance of 0 would disturb 899 of 1,000 nodes, where 0.05 disturbs 39. Nothing is known of the load within a region, so it is taken to be even over the part that the save's pieces cover.

More nodes now read parts of other nodes' parcels. A holder clips a parcel to the reader's region, but sends the rest uncompressed: 243 bytes for an agent of `cortex`, where all of it
is stored in 67. So a parcel is now clipped only if that leaves fewer bytes.

## Not built: the replica on the heir

It would spare the heir its 0.65 regions, of which the next busiest reader fetches about half (220 and 110 MiB with `spheres` on 8 nodes). For the main job that is some 30 MB, or 0.4 s at 13 ns a byte, by arithmetic.
Against it:

- Two saves in a row [may share no pair of machines](previous-save.md), so only every other save could be on the heir.
- The heir would be the only source for all who take a share of its region or the lost one.
- Unless regions pair off, some node would take two replicas, and every save waits for it. That includes the last save of a run with no fault.

For 6 million `spheres` a machine the gain would be about 6 s in every other fault, where one save costs 22 s.

## The first save

A run that has not saved loses everything. Its first save came after 25 times a save's cost, which in a growing model keeps receding: the main job had saved nothing by step 400.
We tried a first save after 10 costs, if it costs under 3% of the time that seems to be left (572ec72 and e4ed883). For the main job that is near step 300.
**It was taken out again.** In five of eight cases of `save_schedule_test.cpp` no save then came between steps 400 and 800, so a later fault would lose more, and a short run spent up to 6% on saves.

## Old connections

A machine that loses its power closes nothing. When it came back and was given work, a neighbour's first frame went into the old connection, and the epoch failed.
That was the machine's second failure, so it was also set aside. Now each node, as an epoch begins, closes its connections to those that are no longer members.

## Left as they are

- **The 4.5 s of silence, and the lease of 5 s.** Together they are about 15 s of the 90, and shorter ones would drop busy nodes ([failure-detection.md](failure-detection.md)). We take the slower elections for those in which the paused node also led etcd.
- **The interval after faults.** It is [Young's](save-interval.md), and by its formula saves then take about 15%.
- **Making copies again.** It is 3 to 9 pieces at 10 MB/s, on different nodes.

By these parts we expect 1.5 to 1.7 times on real machines, if a returning node joins without a restore. That is a reckoning.

## On real machines

**The reckoning was wrong.** On 64 machines, 515ecaa took 321 s with the three faults and 169 s without: 1.90 times, in one run each. The victims were killed or stopped by signals.
The first fault lost 33 s, the second 66 steps and the third 36. The run also saved 24 times where it saves twice, and moved its cuts 44 times where it does 12: after the first fault, saves came every 3 to 14 s. That interval is
the first thing to look at.
