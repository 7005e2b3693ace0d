# Earlier engines on one machine

**These figures are of 06bede6 or earlier, and "now" means that commit.** Its stepper and balancer were replaced in 31c8c27, and the runs
have not been repeated. [The journal](status-of-0.1.0.md) has the later figures that there are: some are better, and [some worse](earlier-clusters.md#the-latest-runs).

The main job runs **2.8 times** as fast as [`v0.1.0`](#the-baseline) on a processor with AVX2. The aim was 3
times, and it is missed. Mending one defect of the baseline gives 1.7 to 1.9 of that factor, and **all other work about
1.5**. With AVX-512, where the baseline has no such defect, one core is **1.6 times** as fast. For many machines see
[scaling.md](earlier-clusters.md); for what was tried, the [journal](bottlenecks.md).

![CPU time per update, before and after](earlier-performance.png)

Bars are medians and dots are runs. The two panels were measured in different ways, told below.
ae355da's `bench/performance.py` drew them from [the figures](../bench/results/one-machine.csv).

| Aim | Measured, as a median | |
| --- | --- | --- |
| The main job is 3 times the baseline | 2.76 times; the pairs gave 2.37, 2.76 and 3.10 | **missed** |
| No other benchmark is slower | 2.3 to 3.0 times as fast with AVX2, at reduced sizes, and 1.2 to 1.3 with AVX-512; `epidemic` is level | met |
| `spheres` is twice as fast as LAMMPS on one core | 2.94 times | met |
| ... and on 8 nodes against 8 ranks | 3.19 times | met |
| ... 1.25 times with `precision=double` | 2.62 on one core, 2.25 on 8 | met |
| A plainly written model is twice a plain cell list | 2.64 times | met |
| 16 threads reach 85% of 16 separate runs | 78.9% | **missed** |
| 8 nodes reach 90% of 8 separate runs, and later 95% | 89.2%, with runs from 87 to 100% | **missed** |
| At most 8 bytes a ghost, and 3% of a step for the codec | 7.12 bytes, 2.0% | met |
| `auto` is within 3% of `raw` when every bit changes | the same bytes; time -2.2%, with runs from -2.7% to +7.8% | met, within the noise |
| Saving at the default interval costs at most 5% | 1.4%, over five saves on two nodes, at `fc2273a` | met on one machine |
| A step's p99 is at most twice its median, saves included | 1.7 at the default interval, at `fc2273a`; 1.5 to 2.3 with frequent saves | met by default; **missed** in some runs with frequent saves |
| 350 bytes an agent while stepping, 600 during a save | 322 and 593 | met |
| `epidemic` takes under a second | 0.49 s | met |
| 8 nodes run 20,000 steps with flat memory and disk | memory grew by 2%, and disk ended where it began, in one run | met |

## How it was measured

Unless said otherwise, on an otherwise idle virtual machine with 32 cores of an AMD EPYC with AVX2 (Zen 3), with g++ 12.
Its host is shared: runs of one version often differ by a fifth, and some by more. "Zen 5" is a busy virtual machine with AVX-512.
Runs against the baseline are of commit `7b4f214`. The rest are of `06bede6`, which has the same step, and differs in the
coordinator's recomputing of lost saves and a few lines of the balancer. The scripts in `bench/` check their answers, and
the two versions gave the same digest in every pair. Every run of these commits that finished is listed.

## Against the baseline

`bench/cortex.py --seed N`: 8 nodes, 1,000 steps, 8.1 million agents at the end, four saves. The two versions ran in turn.

| Seed | `v0.1.0` | Now | Ratio | Wrong digest of both | Right digest |
| --- | --- | --- | --- | --- | --- |
| 7101 | 227.3 s, 18.61 M updates/s | 96.1 s, 44.02 M updates/s | 2.37 | `4534fb37` | `faff055d` |
| 7102 | 238.1 s, 17.66 M updates/s | 86.3 s, 48.75 M updates/s | 2.76 | `d75963e8` | `0e18c5cf` |
| 7103 | 257.5 s, 16.36 M updates/s | 83.0 s, 50.74 M updates/s | 3.10 | `295c9bcc` | `5eece776` |

In both of the timed versions g++ [skipped a rounding](skipped-rounding.md). The right digests are from later runs on one node.

In the median run a mean step is 73.5 ms of computing, 2.5 of the codec, 7.6 of waiting and 1 of hand-overs and copies.

The others followed each of those runs, with its seed. The first three were cut down to fit the time, as
[the baseline](#the-baseline) shows. The last two are `halo run MODEL --threads 1`, from command to exit.

| | `v0.1.0` | Now | Ratio of medians |
| --- | --- | --- | --- |
| `spheres`, M saved updates/s | 21.97, 21.81, 17.24 | 50.48, 58.80, 50.68 | 2.32 |
| `tumour`, likewise | 11.44, 13.44, 11.47 | 34.08, 32.73, 33.89 | 2.95 |
| `jumpers`, likewise | 13.58, 16.25, 14.88 | 37.60, 36.22, 38.72 | 2.53 |
| `clustering`, seconds for 300 steps | 5.79, 5.62, 5.75 | 2.36, 2.34, 2.22 | 2.46 |
| `epidemic`, seconds for 1,000 steps | 0.37, 0.33, 0.33 | 0.33, 0.37, 0.32 | 1.00 |

### How much is the defect

With AVX2, the baseline [copies a table for every row of cells](bottlenecks.md). The 20 lines of commit
`dad15fb` mend that. With them alone on top of `v0.1.0`, the main job took 130.7 s, in one run with seed 7101, on another
machine of the same kind. 06bede6 is 1.36 times as fast as that with the same seed, and 1.51 by its median.

On Zen 5 the versions shared one core at the same time, so that they met the same noise until the quicker had finished.
These are ns of CPU time per update, for all of `halo run MODEL --nodes 1 --threads 1 --save-every 0`, with seeds 7301 to
7303 on a core each:

| | `v0.1.0` | With the defect mended | Now | Median ratio |
| --- | --- | --- | --- | --- |
| `cortex`, scale 0.25, 1,000 steps, `--simd avx2` | 330, 326, 326 | 172, 173, 171 | 106, 104, 105 | 3.11; 1.63 over the mended |
| The same with AVX-512, as are all below | 188, 148, 154 | | 109, 95, 94 | 1.64 |
| `spheres`, side 72, 200 steps | 70, 72, 109 | | 54, 56, 90 | 1.29 |
| `tumour`, likewise | 79, 75, 100 | | 60, 58, 82 | 1.29 |
| `jumpers`, likewise | 99, 101, 99 | | 74, 76, 73 | 1.34 |
| `clustering`, 1,000 steps | 198, 193, 205 | | 164, 159, 168 | 1.21 |
| `epidemic`, scale 30, 1,000 steps | 36, 36, 38 | | 34, 35, 36 | 1.04 |

## Against LAMMPS

LAMMPS runs `spheres`, the stand-in, and not the main job. BioDynaMo could run the main job, but needs CERN ROOT,
which Debian 12 does not package. Its distributed form, TeraAgent, has published about 0.6 million updates per
core-second on 24,576 cores (arXiv 2509.24063, which we know at second hand). That is for its own models on other
hardware, so it cannot be set against the 6.1 million of `cortex` here.

`bench/lammps.py --skins S --rounds 1 --seed N`, and with `--nodes 8 --side 240`: 2 million agents a core, steps 100
to 200, in ns of a core per update, with seeds 7201 to 7203. LAMMPS is Debian's, and carries no private state. The runs on
one core, those on 8, and `plain` below were side by side, pinned apart. The skins were tried beforehand, once each.

| Cores | LAMMPS with skins 0.2, 0.3, 0.4 | LAMMPS with the best | halo | halo, `precision=double` |
| --- | --- | --- | --- | --- |
| 1 | 204.8, 206.4, **196.8** | 209.0, 207.1, 211.7 | 71.1, 74.7, 70.1 | 80.9, 76.8, 79.7 |
| 8 | 243.5, **227.3**, 240.6 | 238.2, 223.1, 234.3 | 67.7, 73.4, 102.8 | 104.2, 109.7, 68.9 |

halo's time is the difference of two runs, so it is the noisier. LAMMPS's best run over halo's worst is still 2.63 on one
core and 2.17 on 8.

Earlier commits had one run with each of the skins 0.2, 0.25, 0.3 and 0.4 on one core, and one with 0.25 on 8:

| | LAMMPS | halo | halo, `precision=double` |
| --- | --- | --- | --- |
| `c72242d` | 193.5, 191.7, 186.4, 194.5 | 64.8, 66.5, 70.2, 70.2 | 75.1, 79.8, 79.1, 79.2 |
| `c72242d`, 8 cores | 280.1 | 75.8 | 89.5 |
| `699bd3f`, Zen 5 | 223.2, 242.8, 203.9, 250.5 | 51.6, 75.4, 59.6, 50.7 | 48.8, 52.4, 49.6, 56.1 |

## Other costs

Each row is `bench/costs.py NAME --seed N`, and `--help` says what it runs.

| Name | What | Runs |
| --- | --- | --- |
| `plain` | ns per update | 167, 165, 174 |
| | A hand-written cell list for the same rules, not in this repository, just before each | 442, 441, 434 |
| `threads` | 16 threads, of 16 separate runs | 75.7%, 80.2%, 78.9% |
| | M updates/s: together; separately | 131.5, 145.7, 149.9; 173.6, 181.7, 189.8 |
| `nodes` | 8 nodes, of 8 separate runs ([why](waiting.md)) | 99.7%, 86.8%, 89.2% |
| | M updates/s: together; separately | 103.4, 100.5, 96.3; 103.7, 115.7, 108.0 |
| | Share of a step spent waiting | 2.1%, 4.2%, 6.1% |
| | Share spent finding the border, encoding and decoding | 2.0%, 2.0%, 2.0% |
| | Bytes a ghost | 7.13, 7.12, 7.12 |
| `codec` | Seconds with `raw` | 9.49, 9.61, 9.17 |
| | Seconds with `auto` | 10.23, 9.35, 8.97 |
| | Bytes a ghost | 256.9 with `raw`; 256.4, 256.5, 256.4 with `auto` |
| `saves` | Cost of five, 105 s apart, by the share of time spent stepping (`fc2273a`, Zen 5) | 1.4% |
| | The same in processor time, and by the clock | 1.4%, -2.1% |
| | p99 over the median step | 1.70 |
| `save_often` | The same with a save every 55 steps | 1.93, 1.95; a third was cut off by a time limit |
| | At `fc2273a`, on Zen 5 | 1.90, 2.18, 2.32 |
| `small` | Seconds | 0.49, 0.48, 0.51 |
| `memory` | Bytes an agent while stepping (`7b4f214`, Zen 5) | 322, 322, 322 |
| | During a save | 593, 594, 593 |
| `endurance` | MB of memory in each fifth of the run (`7b4f214`, Zen 5, four cores) | 436, 440, 441, 445, 446 |
| | MB of disk | 197, 198, 233, 265, 201 |

`threads` was 92 to 95% at `d8208a1`, with a slower step, on a machine that other runs kept busy. [The journal](many-threads.md) has later figures.
`nodes` gave 81.0%, 81.5% and 90.7% shortly before these commits. In the three runs of `spheres` against the baseline, with a
save every 100 steps, p99 was 2.18, 1.50 and 1.55 times the median.

By the clock, the cost of saving is lost in the drift of the cores' speed, which the other two figures do not depend on.
[The journal](save-cost.md) has the method and the earlier versions' runs. Saving costs
[more on real machines](earlier-clusters.md#saving), whose network takes more of the core.

## The baseline

Tag `v0.1.0` is commit `dea08acc57fb06b1c628acde43897d7fe1a312ba`, "Put a block's time where its agents are
crowded, and learn speeds warily amid change". It is the first version that does the main job from start to finish.
The models have been frozen since, and no digest has changed, except that g++ [got `cortex`'s larger ones wrong](skipped-rounding.md)
in this version. With `-fno-tree-slp-vectorize` for its plug-in, or with clang++, it does not skip that rounding.

On 32 virtual cores of an AMD EPYC with AVX2 (Zen 3), otherwise idle, with seeds 7101 to 7103:

| Command | Saved agent-updates per second | ns of CPU time per update |
| --- | --- | --- |
| `bench/cortex.py`, the main job | 18.61, 17.66, 16.36 million | 417.2, 432.3, 454.6 |
| `bench/spheres.py --set side=120 --steps 201 --save-every 100` | 21.97, 21.81, 17.24 million | 336.2, 332.1, 402.8 |
| `bench/tumour.py --nodes 8 --set side=60 --set grow_steps=400 --steps 400 --save-every 200` | 11.44, 13.44, 11.47 million | 578.8, 503.7, 576.0 |
| `bench/jumpers.py --steps 150 --save-every 75` | 13.58, 16.25, 14.88 million | 458.6, 391.0, 407.6 |

On one core of a busy EPYC with AVX-512 (Zen 5), a run takes 148-188 ns of CPU time per update for `cortex` and 70-109
for `spheres`.

**This version is needlessly slow with AVX2.** It was tuned on AVX-512, and a defect found as it was being tagged
takes nearly half of its time on other processors. [The comparison above](#against-the-baseline) gives the gains
since with and without that.
