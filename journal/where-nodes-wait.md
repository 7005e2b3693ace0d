# Where 32 local nodes wait

**The problem.** On one quiet machine of 32 virtual cores (Zen 3), `cortex` at scale 19.2 took 130 s on 32 nodes, 94 on 32 threads, and 80 as 32 separate runs.
We had suspected the latency of frames through the loop, the run-ahead window, saves, growth, and a node's own threads.

**The instrument** is in [experiments/waiting](experiments/waiting): a patch to 7a7df4e3 that logs each job, frame and wait, and scripts that split a run's time, walk its
critical path, and replay it. All figures but the last table's are of that commit's stepper. Runs of one size had one digest.

## The split

One run each, in seconds. The host was busier than when the times above were taken.

| The mean node | 32 nodes | 32 separate runs | | The critical path | |
| --- | ---: | ---: | --- | --- | ---: |
| On its core | 109.7 | 103.6 | | The mean node's work | 98.2 |
| of which the codec; snapshots | 8.1; 2.5 | 0; 2.1 | | **A core slower than the mean** | **24.2** |
| Off its core in a job (own threads; the host) | 13.1 (5; 8) | 5.5 | | **Off its core** | **16.9** |
| Between jobs | 1.6 | 0.8 | | More agents than the mean | 2.2 |
| **Waiting for frames** | **19.1** | | | Snapshots | 2.2 |
| for plans; for the disk; to be woken | 0.0; 0.0; 0.4 | 0 | | Frames in transit, 229 of them | 0.5 |
| Start-up; the end | 0.6; 1.1 | 0.2; 2.7 | | Plans, the disk, waking | 0.1 |
| All | 145.5 | 112.7 | | | |

**It is the cores' speed.** An agent of one block costs 143, 193, 295, 498 and 799 ns at the 1st, 10th, 50th, 90th and 99th percentile, and much the same in separate runs. Over 1, 4, 10, 25 and 100 steps
the slowest node is 1.51, 1.39, 1.30, 1.20 and 1.12 times the mean. A frame takes 1.6 ms in the mean, but few frames are waited for by a node that matters. So all our suspects but a node's own threads were innocent.

## Cures, replayed

The trace with steps three times as fast; time over the mean node's work. The last three columns also have the time off the core, so their floor is 1.12.

| | Speeds and agents | All | With sorts in one step | With sorts apart |
| --- | ---: | ---: | ---: | ---: |
| A barrier | 1.51 | 1.80 | 1.81 | 3.46 |
| A region in one state, frames at its end | 1.44 | 1.68 | 1.69 | 2.70 |
| A border of 15% first | 1.17 | 1.28 | 1.32 | 1.77 |
| And the inside may go one step ahead | 1.13 | 1.23 | 1.26 | 1.49 |
| Free blocks, 49% of them at the border | 1.18 | 1.29 | 1.32 | 1.72 |
| 22% at the border | 1.10 | 1.21 | 1.22 | 1.22 |
| 12% at the border | 1.07 | 1.18 | 1.18 | 1.18 |
| Nodes share the cores | 1.00 | 1.12 | 1.13 | 1.12 |

What counts is how little work lies between a peer's frame and our own. Latencies of 1 and 3 ms add at most 0.01 and 0.02 once the border goes first. Perfectly even counts of agents gain nothing.
Free moves of the cuts every 25 steps, by measured speed, gain 0.04 at best and lose 0.15 at worst. So the window, the balancer and the first layout (7 peers here) were left alone.

## Cures, built

Scale 6.4, 700 steps, 32 nodes, in turns. Seconds in all, and of the mean node's waiting.

| | Wall | Waiting |
| --- | --- | --- |
| As it was | 29.2, 26.0, 27.0 | 6.9, 8.1, 7.3 |
| Two threads for each node, so that a late one takes idle cores | 25.0, 26.5, 25.4 | 3.7, 4.0, 3.7 |
| Spinning where it would sleep | 24.4, 27.2, 23.3 | 6.6, 8.9, 7.4 |
| **Each node moves to the next core every 8 ms** | **24.6, 25.4, 24.1** | **2.6, 2.8, 2.8** |
| That, and spinning | 24.8, 30.6, 24.2 | 3.2, 6.1, 3.0 |
| Every 25 ms, and spinning | 25.2, 27.0, 22.4 | 4.1, 3.7, 2.9 |

Pinning each node to one core lost: 154 s against 145 at the full size. Turns end two thirds of the waiting, but only a tenth of the time, since the work itself then takes longer:
a waiting node had probably left its physical core to another. Spinning gains as much in the median, less steadily, and burns cores that others could use.

**Chosen:** turns. The trial pinned each thread from a timer's signal. The product does it from `halo run`, with no signal in a model's thread, permutes only the cores that the nodes are on,
and pins nothing, so it needs no machine to itself ([core_rotation.hpp](../src/platform/real/core_rotation.hpp)). It is on where one-thread nodes take more than half of the cores.

With the stepper of stable slots, at scale 19.2, in turns:

| | Wall | Waiting | Off its core |
| --- | --- | --- | --- |
| The earlier stepper and transport | 133.4, 138.9, 128.0 | 37.2, 41.7, 33.4 | 1.4, 1.6, 1.3 |
| The new ones | 65.7, 65.1, 65.7 | 11.2, 12.0, 12.1 | 1.1, 0.8, 0.8 |
| **And turns, as in the product** | **62.1, 57.9, 55.7** | 6.7, 6.0, 5.3 | 2.6, 2.9, 2.4 |

The runs with turns saved four times, and those without five or six. Only `cortex` on this virtual machine was timed.
**It does nothing for separate machines,** for which local nodes are therefore now a kinder stand-in than they were.
