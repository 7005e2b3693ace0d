# Every bar of 0.2.0

Speeds are against ae355da, by medians of three runs in turn, unless a row says otherwise. Each link has the runs and their commands.

| Bar | Figure | |
| --- | --- | --- |
| [Main job](../docs/performance.md), 32 nodes: 3 times | 2.91 on a noisy host; 2.5 against ae355da's quiet time | Missed. The stepper's own 2.2 is met |
| On 32 threads: 2.8 | 2.63 against one run; 2.05 against the quiet time | Missed |
| `cortex`, one core: 3.5 | 2.80; [2.47](search-misses.md) shortly before | Missed |
| Fast cones, `network`: 2 | 1.76; 2.13 | Missed; met |
| `spheres`, `clustering`: 1.8 | 1.87, and 1.73 shortly before; 1.42 | Within the noise; missed |
| Unchanged `cortex`: 1.5 | 1.25 to 1.40 | Missed |
| [Other unchanged models](plain-rules.md): never slower, median 1.2 | 0.9 at worst, median 1.06, in single runs | Missed |
| [Tuned LAMMPS](search-misses.md), 1 and 8 cores: 2.5 | 3.16; 1.91, at a reduced size | Met; missed |
| 400 bytes an agent | 405 to 417 | Missed |
| Compiling: 1.5 times as long | 1.44 in processor time, 1.7 by the clock | Missed |
| [Codec 8%, saving 6%](nodes-against-threads.md) | 6.8%, 3.4%, before the last tuning | Met then |
| [`tumour`, `jumpers` on 27](bars-so-far.md): 1.8 | 1.16, 0.99, before the last tuning | Missed |
| Two workloads in 4 GiB | 2,277 and 2,046 MiB | Met |
| [64 machines](../docs/scaling.md): 2.5 | 2.00 | Missed |
| 1,000 machines | 1,000 processes passed. Only 500 machines could be had | Missed |
| On 500: first step in 30 s, resuming in 15 s, 90% of the rate | 2.7 s, 9.3 s, 82%, one run each | Met, met, missed |
| [Churn](churn-timeline.md): 75, 50, 40% | 49, 32, 14%, one run each | Missed |
| Drains with 30 s of notice | Four of four, in 9 to 14 s | Met |
| [A slow node](slow-nodes.md): 1.15 | 0.94 in one pair, on unequal cores | Not shown |
| [`archive`, `--from`](archives-by-the-nodes.md): about 5.5 s | 2.5 to 2.9 s; 10 to 17 s, with the earlier stepper | Met; missed |
| Recording: 3%; 1,000 frames in 2 s | -2.7 to 5.7%; under 1 s | Not shown; met |
| Coordinator: turns of 50 ms, record of 100 kB | 221 ms at 2,000 nodes, 283 to 398 at 8,000; 11.7 kB | Missed; met |
| `src/cluster` under 17,671 lines | 20,790 | Missed |
| [Film in 30 s](bars-of-a-study.md) | 35 s; 19 in one run elsewhere, after a rewrite | Not shown |
| Dose table in 0.2 s; 200 runs in 1.2 times their steps | 0.05 s with a plug-in, 0.6 from source; 1.2 to 1.7 | Missed in part |
| [All tests](quick-ci.md) in 20 minutes | 20 with a warm cache. That is 33,000 core-seconds, or 17 minutes with no idle core, before the builds | Missed |
| [20,000 schedules](independent-check.md) | No loss or wrong bit; [ten fail otherwise](../docs/known-issues.md), and have no test yet | Missed in part |
| Planted bugs | 32 of 32 caught | Met |

Not measured: scale 51 on threads, the share of 32 separate runs' rate, the cost of recovery points without faults, `scripts/test quick`, and the gain over dea08ac.

## The three bottlenecks

1. **Memory, when all cores are busy.** The segments' rule is half of the step, and even a hand-made one is [3.3 times slower](links-in-order.md) then.
2. **Waiting for the slowest region.** A lone real machine gains 2.35 times, and 64 together 2.0.
3. **Rolling every node back.** It [caps the useful share](churn-timeline.md) below all three bars. Only replaying the lost region alone could pass them.
