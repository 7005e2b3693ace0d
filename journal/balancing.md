# Moving the boundaries

*The figures were recorded in 7dc1841, 0600387, 0025fbb, b2f05df, b59b213 and 20025d9, and none is of later code.*

**Problem.** Every step waits for the slowest node. In `tumour` one region of 27 comes to cost 13 times the mean,
and at full size it outgrows its machine. Machines differ too, by 1.5 times for good and more for a while. But a
move stops work: on real machines a byte costs 15 to 20 ns, so a whole region costs some 70 steps.

**Choice.** Three planners propose, and one rule in `src/balance/balancer.cpp` prices each proposal in seconds.
I meant to keep the best planner. There is none: each loses badly somewhere, so all three stayed.

| Planner | What it does | Wins | Loses |
| --- | --- | --- | --- |
| Shift | Recursive bisection; each cut moves only as far as it must | Few nodes, cheap bytes | One hot spot among 1,000 drags all cuts; regions become slivers |
| Afresh | Recursive bisection from nothing | Repairs shapes, once | Moves nearly everything |
| Hand out | Cuts the excess off a box, for the idlest nodes anywhere | Many nodes, dear bytes, full memory | Regions fray, and ghosts multiply |

A Hilbert curve was not built: it shares the first fault of shifting, and its regions are not boxes.

The coordinator never sees blocks. Each node describes its load as at most 63 more patches than it has boxes,
cutting where the load is least even (`summary.cpp`); an even region takes 8.

## In a toy cluster

`experiments/balancers.cpp` runs the real summary and balancer on made-up densities (`tests/unit/balance/scenarios.hpp`).
Nothing is stepped: these are modelled seconds, one seed each. A cell is **wall seconds / GB moved / ghosts in percent of
agents**. "(slow network)" has the real machines' 20 ns a byte; the others have 2. The imbalance leaves the noise out.

| Nodes, load | Off | Afresh | Shift | Hand out | All three | Its median imbalance, hand-overs |
| --- | --- | --- | --- | --- | --- | --- |
| 27, even, noise of 15% | 13.0 | 13.0 / 0 / 10 | 13.0 / 0 / 10 | 13.0 / 0 / 10 | 13.0 / 0 / 10 | 1.02, 0.0% |
| 27, tumour | 87.1 | 15.7 / 5.44 / 15 | 14.4 / 0.96 / 13 | 15.6 / 0.08 / 29 | 14.5 / 0.95 / 14 | 1.04, 4.5% |
| 27, moving hot spot | 55.7 | 19.8 / 6.79 / 16 | 17.7 / 3.65 / 15 | 22.3 / 1.26 / 34 | 17.7 / 3.65 / 15 | 1.06, 9.3% |
| 27, sheet in empty space | 93.6 | 24.3 / 1.71 / 5 | 25.6 / 1.98 / 27 | 25.6 / 0.36 / 8 | 23.9 / 1.31 / 5 | 1.06, 3.0% |
| 27, from one cell | 168.8 | 14.9 / 9.27 / 118 | 11.6 / 2.7 / 113 | 12.5 / 0.68 / 32 | 11.2 / 2.39 / 118 | 1.47, 7.7% |
| 27, collapse | 73.5 | 28.1 / 1.04 / 10 | 27.9 / 0.94 / 9 | 28.7 / 0.52 / 12 | 28.1 / 1.2 / 10 | 1.03, 1.8% |
| 27 (slow network), tumour, one at half speed | out of memory | 627.3 / 29.4 / 4 | 520.6 / 18.6 / 4 | 434.9 / 2.88 / 8 | 434.2 / 3.24 / 8 | 1.09, 7.2% |
| 64 (slow network), unequal and wandering | 495.0 | 376.0 / 9.92 / 4 | 366.4 / 6.3 / 4 | 365.3 / 2.34 / 5 | 366.9 / 6.02 / 4 | 1.08, 4.0% |
| 216 (slow network), unequal and wandering | 551.8 | 472.0 / 117 / 4 | 399.1 / 29.8 / 4 | 388.5 / 8.06 / 5 | 390.2 / 22.8 / 4 | 1.11, 5.4% |
| 1,000 (slow network), a quarter 1.3 times slower | 394.0 | 394.0 / 0 / 5 | 368.2 / 64.8 / 5 | 354.7 / 22.3 / 5 | 354.7 / 22.3 / 5 | 1.17, 0.9% |
| 1,000 (slow network), tenfold in 400 steps | out of memory | 183.8 / 1,130 / 5 | 182.3 / 331 / 5 | 108.3 / 32.6 / 6 | 108.3 / 32.6 / 6 | 1.16, 23.5% |
| 1,000 (slow network), moving hot spot | 379.0 | 379.0 / 0 / 7 | 253.9 / 437 / 9 | 146.1 / 132 / 13 | 146.1 / 132 / 13 | 1.24, 38.9% |
| 1,000 (slow network), sheet | out of memory | 35.9 / 69.5 / 5 | 73.4 / 266 / 112 | 35.9 / 21.4 / 8 | 35.9 / 21.4 / 8 | 1.17, 12.7% |
| 2,000 (slow network), tenfold in 2,000 steps | out of memory | 492.8 / 3,110 / 5 | 477.8 / 363 / 5 | 370.6 / 90.3 / 6 | 375.2 / 126 / 6 | 1.20, 11.3% |

A survey of 1,000 nodes took about 0.13 s of one core, and of 2,000 about 0.26 s, the toy's own work included.

## On the real models

**27 processes**, on an otherwise idle machine of 32 virtual cores (AVX2), with `experiments/compare_planners.sh`.
One run each, on two early versions: *first* is the one before lesson 2 below, *second* the one before lesson 5.
Within each model and seed, all runs had the same digest.

| Model | Planner | Wall s | Imbalance: median, worst | Hand-overs | Moves | GB moved |
| --- | --- | --- | --- | --- | --- | --- |
| `spheres`, 1,000 steps | off | 36.9, 36.4 | 1.105, 1.16 | | | |
| | all, first | 36.7, 36.9 | 1.094 to 1.105, 1.17 | 0.0% | 0 | 0 |
| `tumour`, 2,000 steps | off | stopped at 231 | | | | |
| | shift, first | 108.1 | 1.139, 1.40 | 0.5% | 23 | 0.89 |
| | all, first | 107.9 | 1.197, 1.44 | 0.9% | 17 | 3.68 |
| | all, second | 109.6 | 1.116, 1.23 | 2.6% | 45 | 7.56 |
| `cortex`, scale 3, whole run | shift, first | 48.9 | 1.139, 1.52 | 0.1% | 1 | 0.05 |
| | hand out, first | 52.6 | 1.150, 1.58 | 0.1% | 3 | 0.05 |
| | all, first | 48.4 | 1.105, 1.61 | 0.4% | 6 | 0.32 |
| | all, second | 46.2 | 1.139, 1.45 | 0.9% | 11 | 0.18 |
| `jumpers`, 500 steps | off | 86.0 | 4.527, 5.04 | | | |
| | shift, first | 32.8 | 1.297, 1.65 | 2.0% | 15 | 1.70 |
| | hand out, first | 32.2 | 1.271, 1.43 | 0.3% | 16 | 0.40 |
| | all, first | 33.0 | 1.336, 1.68 | 2.2% | 17 | 1.99 |

The aim of a median of 1.10 is **missed**, narrowly. On that machine equal boxes of even `spheres` already measure
1.105, so it could hardly have been shown there. The second version evened `tumour` out better and was no faster,
and it moved eight times the bytes of shifting alone: where bytes are cheap the rule spends them freely.

**27 real steppers on one thread**, each with a clock of its own processor time (`experiments/balance_models.cpp`),
second version, on a busy machine. Small runs, so ghosts weigh more. Wall seconds / GB moved / ghosts in percent:

| Model | Off | Shift | Hand out | All three |
| --- | --- | --- | --- | --- |
| `tumour`, side 66, tenfold in 600 steps | 9.40 / 0 / 30 | 2.23 / 0.12 / 34 | 2.53 / 0.01 / 46 | 2.26 / 0.12 / 34 |
| `cortex`, scale 0.3 | 4.92 / 0 / 60 | 3.06 / 0.04 / 69 | 4.04 / 0.02 / 112 | 3.03 / 0.04 / 69 |
| `jumpers`, side 66 | 5.82 / 0 / 30 | 2.46 / 0.35 / 38 | 2.55 / 0.08 / 62 | 2.42 / 0.35 / 38 |

## On real machines

Rented one-core virtual machines, one run each. *Fixed* is the version after lesson 5. [scaling.md](scaling.md) tells
why even `spheres` is uneven there.

| Machines, model | Version | Step, ms | Imbalance: median, worst | Moves | GB moved |
| --- | --- | --- | --- | --- | --- |
| 27, `spheres` | before | 177 | 1.16, 1.78 | 1 | 0.6 |
| 27, `tumour`, one at half speed, one added, one drained | before | 285 | 1.21, 1.99 | 17 | 16.4 |
| 64, `spheres` | off | 228 | 1.68, 2.18 | | |
| | before | 201 | 1.35, 2.13 | 1 | 4.2 |
| 64, `cortex`, one destroyed | before | 185 | 1.40, 2.84 | 7 | 10.4 |
| 216, `spheres` | off, with a save and a fault | 253 | 1.80, 2.02 | | |
| | fixed | 223 | 1.54, 2.05 | 1 | 4.0 |
| 215, `tumour`, tenfold in 400 steps | fixed | 247 | 1.39, 2.23 | 8 | 10.1 |
| 8 of 8 cores, `spheres` | before | 289 | | 0 | |
| | fixed | 225; 210 after the move | | 1 | |

The toy was too kind: it has 1.11 for 216 machines, over 2,000 steps and with the noise left out. The tumour on 215 was
more even than even `spheres`, with eight moves against one. So what is left comes from the machines, not from the growth.

## What went wrong

1. **Surveys are not independent.** With noise that lasts 50 steps, the first filter soon felt sure and moved: 13.8 s
   in the toy, against 13.0 with no balancing. Surveys close together now count as one.
2. **That caution was wrong for a tumour.** The estimate lagged (1.07 for a node at 1.23), and errors of the forecast
   were blamed on the machines, whose learnt speeds ran from 0.77 to 1.4 though all were alike. Counts of agents are
   exact, so they now say whether anything is changing, and the filter has two tempers.
3. **Looking further ahead helps growth and harms movement.** It took the 1,000-node tumour from 91.7 to 85.7 s, as
   agents move before they multiply, and the hot spot from 17.6 to 20.0 s. A trend is now trusted in full only if
   the boxes agree on its sign.
4. **A cluster with memory to spare was declared too small.** Cheap, bulky agents were handed out by their work, which
   moved no bytes, and the other planners' hand-overs did not fit. Memory is now shed by bytes, and a planner can be
   asked to go part of the way.
5. **A slow machine was learnt as noise.** On 64 real machines, even `spheres` moved once in 400 steps and stayed at 1.35.
   Noise was taken from the filter's surprises, and a lasting difference keeps surprising. It is now taken from the
   change between surveys. Moving more eagerly was not enough (64 toy nodes: 402 s before, 452 s after, in 23 moves),
   because some machines wander. What worked was to believe a slow-down at once and a recovery slowly: 367 s in 4 moves.
   This was fitted in the toy, to figures from those machines.
6. **Dealing a lost region could double the boxes with each loss**, since every heir got part of every box. Found by
   reading. Each heir now adds at most one cut.

A penalty for moving uncertain space changed nothing that could be measured (2.25 against 2.26 s), and was dropped.

## Limits

- On a network of 20 ns a byte, hand-overs take far more than 5% of a fast-growing run. They stop the step, but
  spreading them out [would gain little](nudges.md).
- Growth is extrapolated box by box, so a front that is about to enter a region is not foreseen.
- A lost region is shared out by volume, as if evenly filled. The next survey corrects that.
- Only memory is balanced against, not disk. A new epoch forgets the speeds that were learnt.
- On 214 real machines it made no move in 300 steps of `spheres`, at an imbalance of 1.70 that lasted. The cause is
  [suspected, but not confirmed](scaling.md#again-on-214-machines-with-a-faster-step).
