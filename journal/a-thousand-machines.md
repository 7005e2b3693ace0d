# A thousand machines

**The question,** written before the machines were asked for. No version has run on more than a few hundred real machines, and the present stepper on none.
Processes of one machine show that the protocols hold, but they share cores, a disk and a network without delay, and their regions are tiny. So on 1,000 machines of one core, with the main job at scale 1.6 for each:

1. Does the first step come within 30 s?
2. Does stepping resume within 15 s of a machine's loss, of which 7.5 s go in noticing it, and is the digest that of the run without a fault?
3. Does each machine keep 90% of its rate among 64? The same machines, in groups of 64, give that rate. The slowest of 1,000 is slower than the slowest of 64, and the coordinator's work takes its node's only core.

**1,000 machines could not be had:** the one request was refused, since 500 was then the most on offer. The three questions are open at 500 too, so they were put there.

## First, 1,000 processes

500 nodes on one machine had once stood still, with no save. `bench/many_nodes.py` runs 150 steps of `cortex` at scale 1.6, saves every 50, kills a node after the first save, and compares the digest with one node's.
These are single runs of b2998348 on an idle machine of 32 virtual cores. All had the right digest and one recovery.

| Nodes | First step, s | Recovery, s | The run, s | The median node: MiB, descriptors | The fullest node |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 250 | 0.7 | 1.2 | 7.1 | 23, 93 | 78, 408 |
| 500 | 1.8 | 1.0 | 13.6 | 21, 71 | 116, 637 |
| 1,000 | 3.6 | 3.0 | 39.4 | 23, 109 | 163, 1,127 |
| 1,000, another seed | 4.0 | 2.1 | 43.7 | 24, 108 | 167, 1,134 |

**What gave way was memory.** Each connection had an input buffer of 256 KiB, on the ground that one which carries little never touches it. That stopped being true when arrays moved to huge pages.
The buffer now begins at 4 KiB, and doubles when a read fills it. By itself that took the fullest of 250 nodes from 85 to 31 MiB when idle and from 160 to 100 at the end, and the median one from 36 to 24.

**500 nodes still fail on about four cores' worth of a busy machine:** in 130 s they lost their coordinator twice, and announced no save. We suspected a storm of messages or handshakes, but the median node had used 1.2 s of processor time.
With 400 threads ready to run, each got a hundredth of a core, and so did the coordinator, the voters and etcd. 250 passed there. Longer time-outs would make every real fault dearer, so they stay.

## 500 machines

The runs are of b2998348, in this order, with seed 42. [machines.csv](../bench/results/machines.csv) has the rows.

| Run | Seconds | Compute | Codec | Waiting | Imbalance |
| --- | ---: | ---: | ---: | ---: | ---: |
| Each machine alone, scale 1.6 | 73 in the median; 48 to over 200 | 74 | | | |
| 500, scale 800 | 191 | 98 | 8 | 74 | 1.73 |
| The same, with one destroyed at about step 550 | 301 | 104 | 8 | 151 | 2.36 |
| 448 of them as seven clusters of 64, scale 102 | 135 to 176; 157 in the median | 90 to 98 | 6 to 7 | 34 to 69 | 1.36 to 1.54 |

1. **Met.** A client saw steps 2.7 and 1.8 s after its command. All nodes were listed within 10 s of being started.
2. **Met.** Both runs end with `b6c30c0d`. The first new step came 9.3 s after the machine's destruction was ordered: the coordinator dropped it after 5.7 s, and the slowest restore took 1.8.
   The run's own `recovery_s` is 3.3, since steps were still reported until the drop; the machine seems to have been cut off from its peers one by one. No other node was taken for lost in any run.
3. **Missed: 82%,** or 71 to 92% against single clusters of 64. Four fifths of the difference is waiting.

The run with the fault took 110 s more, of which the recovery and the repeated steps explain about 25. It was slower before the fault too, at step 514 after 80 s against 57.
Afterwards it saved seven times where the other saved once, since [saves follow the rate of faults](recovery-points.md).

**The wrong guess was that the coordinator costs little.** Its thread took 31 s of the 191, and 4 s among 64, on the one core that also steps a region. How much of the waiting that caused was not measured; the machines' speeds range fourfold.
On 64 local nodes, 60% of that thread's own code is `loads_in`, which matches each of a region's 64 patches with each of the last report's, up to six times a report. `bench_coordinator` does not show this.

| Cure | |
| --- | --- |
| A test for overlap with no branches | 14.4, 14.7 and 16.9 ms a call against 17.9, 18.0 and 24.4, for 512 regions. Too little to keep |
| 8,192 patches in a report for 32,768, which is 16 a node at this size | A sixteenth of the pairs, by arithmetic. **Not made:** the toy cluster's regions have few patches, so it could not show what that costs in balance |
| A coordinator that steps no region | One machine in 500. Not built. On servers with many cores the thread has a core to itself |

## 64 machines against ae355da

**The question,** again written first: how much of the stepper's gain is left on unequal machines, whose network takes the core that steps? Local nodes cannot show that. The bar is 2.5 times ae355da, on the same 64 machines.

**Missed: 2.00 times by the medians,** and 1.91, 2.30 and 2.00 by pairs. These were other machines than the 500, and less busy. Every run ended with `2e1d3867`.

| | Seconds | Compute | Codec | Waiting | Alone at scale 1.6: median, range | Share of the lone rates |
| --- | --- | --- | --- | --- | --- | --- |
| ae355da | 186.4, 215.8, 187.1 | 133, 131, 132 | 5.9, 5.8, 5.7 | 40, 71, 43 | 107; 87 to 152 | 58% |
| a20f4d89 | 97.4, 93.7, 93.5 | 56, 57, 56 | 4.7, 4.7, 4.7 | 31, 28, 28 | 46; 36 to 66 | 49% |

The lone runs were 20 minutes apart. Alone, and in the cluster's compute, the gain is 2.35, so **the bar would be missed even if the cluster's costs had shrunk in proportion.** They shrank less: waiting by a third, and the codec by a fifth.
With this stepper the bar needs waiting of 9 s, where the slowest machine of the moment computes 1.4 times as long as the mean.

A machine was then destroyed at step 714, after 51 s. Stepping resumed 4.0 s later, but nothing had been saved yet, so the run began again and took 155 s in all. It saved twelve times afterwards,
and its steps took 99 s against about 92. So for a job this short, the cost of the first fault is the work since the start, and not the recovery.
