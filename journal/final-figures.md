# The last timing on one machine

aafa021b took turns with ae355da, three times each. [performance.md](../docs/performance.md) has every run, with its command. Seed 77 had been used before; the other two were new.

| Case | By medians | Each pair | Best against best | Bar | |
| --- | ---: | --- | ---: | ---: | --- |
| Main job, 32 nodes | 2.91 | 2.73, 2.79, 3.01 | 2.88 | 3 | Missed |
| Main job, 32 threads | 2.63 | One pair: 2.63 | | 2.8 | Missed |
| `cortex`, one core | 2.80 | 2.13, 2.26, 3.15 | 2.54 | 3.5 | Missed |
| Fast growth | 1.76 | 1.62, 1.55, 2.26 | 1.99 | 2 | Missed |
| `network`, by its times | 2.12 | 2.29, 1.88, 2.47 | 2.20 | 2 | Met |
| `spheres` | 1.87 | 1.75, 1.58, 2.01 | 1.69 | 1.8 | Not shown: [a quiet host](search-misses.md#against-the-bars) gave 1.73 |
| `clustering` | 1.42 | 1.52, 1.30, 1.60 | 1.47 | 1.8 | Missed |
| `plain_cortex` | 1.25 | 1.50, 1.11, 1.54 | 1.36 | 1.5 | Missed |
| `epidemic` | 1.07 | 0.95, 0.91, 1.42 | 1.11 | Never slower | Level, within the noise |
| `plain_spheres` | 0.91 | 0.98, 0.85, 0.93 | 0.87 | Never slower | Missed in every pair |

On 32 nodes the codec took 7.8, 8.2 and 8.3% of a step, which narrowly misses its bar of 8. Waiting took 16.7, 11.3 and 11.1%.

**The noise flatters us.** In the order of the rounds, ae355da's first, the host withheld 1,098, 470, 180, 38, 215 and 51 core-seconds, in 206, 143, 164, 115, 292 and 120 s.
ae355da's main job took 140 to 168 s on nodes and 117 on threads, where [a quiet host](bars-so-far.md) gave 126 and 91. Our medians against those are 2.5 and 2.05.
That sets our noisy runs against its quiet ones, so the truth is probably between the two. Saves come by the clock, so ae355da also made more: 5 to 8, against 2 or 3.

**Not timed,** for want of time: ae355da on 32 threads in the first two rounds; the baseline dea08ac; `tumour` and `jumpers` on 27 nodes; the film; and recording's cost.
We do not multiply [earlier gains over the baseline](earlier-performance.md) by these, since their jobs and commits differ.

**The projection** gives three rates, since what a network costs servers of many cores has not been measured with this stepper.
