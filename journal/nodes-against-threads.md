# What nodes cost over threads

**The problem.** The main job had taken 52 to 57 s on 32 nodes, and 40 to 45 on 32 threads. On 27 nodes `tumour` and `jumpers` waited for 31 and 41% of a step.
We suspected gliding cuts, sorts, the ghosts' part in the search, page faults and saves.

**The instrument** is in [experiments/node_costs](experiments/node_costs): a patch that logs each job, and a script that adds the log up and subtracts one profile from another.
Runs are on a quiet Zen 3 of 32 virtual cores, with seeds 501 and 62. Those of one model had one digest.

## The account

e8c394ef, one run each, in seconds of the mean core.

| | Main job: threads | Nodes | `tumour` | `jumpers` |
| --- | ---: | ---: | ---: | ---: |
| From the command to the first job, with populating | 0.15 | 0.49 | 0.46 | 0.48 |
| Steps of blocks | 42.87 | 42.30 | 7.80 | 2.74 |
| Arrivals, sorts and plans | 2.72 | 2.18 | 0.41 | 0.64 |
| Coding, decoding and showing ghosts | 0 | **3.65** | 0.72 | 0.26 |
| Sockets, and the schedule | 0.13 | **1.22** | 0.67 | 0.41 |
| Captures, with the digest | 0.97 | 0.84 | 0.04 | 0.04 |
| Waiting | 1.27 | **3.84** | **3.44** | **2.61** |
| From the last job to the exit | 0.90 | 0.43 | 0.19 | 0.13 |
| All | 49.01 | 54.95 | 13.73 | 7.31 |
| On one node of 27 threads | | | 7.69 | 3.90 |
| The slowest node over the mean, in 1 step; in 100 | | 1.25; **1.07** | 1.46; **1.22** | 1.57; **1.31** |

So on one machine the gap is 6 s, and not 12. The jobs' times include 1.4 s of a node's other threads: 0.8 of loops, 0.3 of [turns on the cores](where-nodes-wait.md), and 0.2 of disks.

- **Waiting is now lasting imbalance.** It had been the cores' speed, until nodes took turns on them.
- **Ghosts cost the search little:** about 0.4 s in the profile. Finding the border takes 0.2.
- **Cuts moved in 16 states,** at 261 ns an update for 146. That is about 0.5 s, so moving them only at sorts could gain under 1%, and they would come later. Not built.
- **Saving is 3.4% of the job:** 0.84 s of captures, 0.25 of waiting for the disk, under 0.4 of copying and checksums, and 0.43 at the end. With one save in place of three it took 53.35 s.
- **System time is 1.5 s.** Clearing pages is not among the differences of 0.03 s or more.
- **An idle core speeds another up.** Without balancing, one node has 47% more agents than the mean and the rest wait for 32% of a step, yet the job takes 61.8 s. So ending all waiting would gain about half of it.
- Blocks of 27,000 agents for 10,700 spared 1.7 s of steps, and waited 2.8 s longer.

## The balancer

Its log showed two faults. On 27 nodes plans ran 50 to 90 steps ahead, since the window allowed for reports that are relayed up a tree, which so few nodes do not have.
And a step in which cuts move costs most of a step whatever it carries. That was learnt as the price of bytes, which rose from 2 to 11 ns. So the next move was spread over more steps, and the balancer no longer counted as pressed.

[replay_loads.cpp](experiments/node_costs/replay_loads.cpp) runs the balancer on the recorded loads of these three runs. Percent lost to imbalance and moves; each row adds to the last:

| | `cortex` | `tumour` | `jumpers` |
| --- | ---: | ---: | ---: |
| As it was | 4.9 | 27.0 | 45.6 |
| Plans one period of reports ahead, and not five | 4.8 | 24.3 | 38.2 |
| Pressed while a region can be carried in 20 steps, and not 6 | 4.8 | 22.1 | 34.1 |
| 1.4 periods ahead, which is the 200 ms that 8 nodes have | 4.9 | 23.3 | 33.7 |
| **A step of a move carries four steps' worth, and not one** | **4.7** | **18.2** | **32.4** |

Within a point or two of those: two or eight steps' worth, a dead band of half or a third, less patience or none, more trust in a new imbalance, a shorter forecast, and less tolerance in long moves.

## The rest

| Change | Its own gain |
| --- | --- |
| The codec prefetches a table's first rows, and both cache lines of a row | Subtracting and adding rows fell from 2.2 to 1.9% of a profile, on four nodes of a busy Zen 5 |
| Turns on the cores last a third of a step, from 8 to 40 ms | With 30 ms the main job took 52.8 s, and its steps 39.6. One run. Short steps need short turns: `tumour` took 15.1 s with one a second. Separate machines gain nothing |

Reckoned from the profile, and not built, at 0.2% or less each: one array for a table's trends, keeping the sender's slots from step to step, and fewer load reports.
Sending only the ghosts that are in contact or linked would halve the codec. But a rule may link to any id that it knows, so a step would have to stop and fetch.

## What remains

**The changes were not timed in turn with the old code on a quiet machine.** The balancer's gains are those of the replay, on the loads that chose them.

The main job's nodes still pay about 3.5 s for the codec, 1.1 for sockets, 2.5 for waiting and 0.35 for their start, over what threads pay. With no waiting at all, e8c394ef's `tumour` would take 10.3 s and its `jumpers` 4.7,
where 1.8 times ae355da is 9.2 and 4.2. So those aims need a faster step as well.

With a limit of 3,686 MiB, which a machine of 4 GiB has, 6.05 million agents of `cortex` peaked at 2,277 MiB, and two nodes with 2.2 million `churning_spheres` each at 2,046.

`bench/archives.py` ran once, with only 12 million agents, on a Zen 5 at a load of 40. `cp` and `sync` took 0.52 s, so the aim was 3.8. `archive` took 0.86. `--from` took 4.63 up to the first step, of which 3.0 went on checking and
writing [its three copies](archives-by-the-nodes.md). **That aim is still missed,** and restores were not changed.
