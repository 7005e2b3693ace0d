# What the search touches that a hand-made stepper does not

**The problem.** After [search-costs.md](search-costs.md), `cortex`'s search still took twice as long as a hand-made stepper's, and `spheres` and `clustering` were short of their bars.
**The gap in `cortex` is not closed: the search fell from 18.8 ns an update to 16.3, and the hand-made one takes 8 or 9.**

**Method.** A loaded Zen 5 with `--simd avx2`. Variants shared one core at the same time, and gave one digest. `cortex` is 1,000 steps at scale 0.6, seed 4127; the others are the cases of [bars-so-far.md](bars-so-far.md).
Seconds are the processor's. Nanoseconds are for an update, from perf's samples, and leave out the model's own terms and extents. Each figure is one trial; copies of one program differ by up to 1%.

## Where the gap is

| In `cortex`, for each update | The engine | By hand |
| --- | --- | --- |
| Kept pairs | 0.29, of which 0.12 push. Each of those reads two 48-byte rows for a diameter | The diameter lies in the position |
| Passes over such a pair | Measuring, gathering, the term, the test of contact, listing by page, adding, and clearing | Two, in a tile that the rule then reads |
| Kept index | 17.6 bytes: cells, codes and slots, for 1.4 times the block's agents | A place in the index is the slot, and there is no rim |
| Listing anew | Every 12 steps in the mean, with an index of its own | Every 25, with the sort's |
| Faces | Each block reads the lists of 16 others, three times a step | None |
| Finding ids | 0.0044 searches, over a quarter of which miss the hints | None |

No function has over 2 ns, so no one change could close it.

## What each change gains

| Change | Its own gain |
| --- | --- |
| Measuring takes about a third fewer instructions: walls and level pairs are dealt with only in the vectors that have them | `spheres` 8.73 s to 8.28; `cortex` nothing |
| Measured pairs wait until a batch is three quarters full | `spheres` 8.28 s to 8.04 |
| **The foreign positions of kept pairs are listed, and fetched in one short loop** (with the limits of a batch worked out once) | Measuring: `spheres` 13.9 ns to 10.1, `cortex` 2.0 to 1.45. All of `spheres`: 61.2 to 58.9 |
| The neighbouring blocks' lists are prefetched in stages | `cortex` 21.83 s to 21.65; those functions 1.2 ns to 0.6 |
| Visits are planned for 80 seekers at once, not 32 | 21.65 s to 21.51, within the noise |
| Rows are prefetched for terms on lanes too. That had lost while the term followed at once | Gathering, with the prefetches: 1.6 ns to 0.9; 19.94 s to 19.80 |
| A kept index's slots are not streamed | 21.51 s to 21.45, within the noise; about 4 bytes an update fewer |
| Pairs of two kinds are listed from the kept index | 0.03 fewer agents indexed an update; 19.60 s to 19.55 |
| Four visits are planned, not nine, where rows are wide | That function: 0.5 ns to 0.23 |
| One search for an id no longer widens every later index from the terms' range to the radius | The rim falls from 40% to 23%; about 0.4 ns |
| Binary64 positions are rounded to ticks on vectors | That function in `network`: 3.8 ns to 3.0 |
| Deposits are added 64 at a time | `clustering`: 29.6 ns to 19.3 |
| Lone words are gathered by broadcasts and blends | `clustering`: 18.5 ns to 16.1 |
| Terms of one range share their kept pairs | No second copy for `spheres`' energy, which took 40 bytes an agent |

| All together, ns | Search before | After | Whole run before | After |
| --- | ---: | ---: | ---: | ---: |
| `cortex` | 18.8 | 16.3 | 68.2 | 66.3 |
| `cortex`, growing fast | 70.1 | 57.7 | 163.4 | 150.8 |
| `network` | 29.3 | 25.2 | 79.9 | 75.9 |
| `spheres` | 34.8 | 28.8 | 65.3 | 58.9 |
| `clustering` | 109.5 | 108.4 | 256.1 | 249.7 |

## Against the bars

598e2c73, which also has other work, took turns with ae355da on a quiet machine with AVX2. The cases ran side by side, each on one core, with seed 6113. Digests were equal, except `network`'s, which has changed on purpose.

| Case | ae355da, s | 598e2c73, s | By medians | Before | Bar |
| --- | --- | --- | ---: | ---: | ---: |
| `cortex` | 18.76, 18.39, 20.83 | 7.59, 7.53, 9.10 | 2.47 | 2.20 | 3.5, missed |
| `cortex`, growing fast | 19.25, 19.75, 21.98 | 10.22, 10.85, 11.96 | 1.82 | 1.98 | 2, missed |
| `network` | 22.38, 22.57, 22.74 | 10.49, 10.18, 11.53 | 2.15 | 1.93 | 2, met |
| `spheres` | 12.81, 12.62, 13.17 | 7.21, 7.42, 8.72 | 1.73 | 1.68 | 1.8, missed |
| `clustering` | 17.64, 18.44, 18.30 | 11.78, 12.41, 14.14 | 1.47 | 1.49 | 1.8, missed |

"Before" had another seed and another host. **`spheres` gained 10% on the loaded Zen 5 and about 3% here, and `clustering` nothing. Fast growth lost, and we have not traced why.**
`clustering` would have to lose 18% of its time. Its pairs take 43% of it, its gradients 13%, its deposits 11%, and copying and diffusing voxels 6%.

`bench/lammps.py` timed steps 100 to 200 of `spheres` against LAMMPS 2025, with 432,000 agents a core. The three rounds had skins of 0.3, 0.4 and 0.5, and the runs on one core and on 8 were side by side. In ns of a core for an update:

| Cores | LAMMPS | halo | By medians | Bar | halo, `precision=double` |
| --- | --- | --- | ---: | --- | --- |
| 1 | 155.7, 156.9, 162.8 | 64.7, 47.6, 49.7 | 3.16 | 2.5, met; the worst round gave 2.41 | 70.1, 67.0, 86.6 |
| 8 nodes or ranks | 181.9, 177.8, 187.6 | 60.5, 95.3, 95.4 | 1.91 | 2.5, missed | 90.6, 167.1, 94.1 |

halo's time is the difference of two runs of a few seconds, so it is noisy. Why 8 nodes lose more than 8 ranks do was not traced.

## Losers

| Option | Figures |
| --- | --- |
| Streaming a block's visible rows, as its positions are | `cortex` 19.94 s against 19.60 |
| Prefetching rows a few at a time inside the measuring loop | 20.10 s against 19.94 |
| Not streaming the positions; nor any of the kept index | 20.34 s against 19.94, and `spheres` 8.01 against 7.35; 21.73 against 21.51 |
| Renewing less often, by halving or quartering `fast_cost` | `cortex`'s search 16.0 and 16.2 ns against 16.0; `spheres`' 37.2 and 37.8 against 35.5 |
| A skin of 0.15 with a period of 16; for `spheres`, 0.07 and 0.085 | 18.93 s against 18.73; 7.33 and 7.37 against 7.28 |
| Narrower or wider rows; other cells for the order of a sort | All within 1% |
| For a long link, a second index out to the radius | It indexed 0.065 agents an update, which is more than the narrower rim saved |
| Blocks twice and four times as large | `cortex` 20.06 and 19.78 s against 20.66, but `spheres` and `clustering` lose 1 to 2%. On 32 nodes the step gained 4%, and waiting took it back: 55.8 s against 55.0 |
| Sorting every 32 steps | `clustering` 13.71 s against 14.10, but `spheres` 7.45 against 7.35. The planner does not know how far fast agents move, so it cannot tell them apart |
| [A pointer for each page of sums](experiments/sums_by_page_pointers.patch), which takes five instructions for a sum in place of eight | Adding: `spheres` 6.15 ns against 6.12; `clustering` 30.1 against 29.5 |
| [Gradients with an agent in each lane](experiments/gradients_on_lanes.patch) | 25.6 ns against 31.7, and 29.5 with the processor's gathers. That is 2.6% of `clustering`, for a second copy of the arithmetic and a new interface, so it was left out |
| [A gradient with the axes in the lanes](experiments/gradient_across_axes.patch) | 43 ns against 30, with fewer instructions. We take the cause to be its one long chain of shuffles and divisions |

**Wrong guesses.** We took the slow measuring of `spheres` for a processor that does not let loads pass stores of unknown address. A small test showed that it does.
Half of the samples were on the loads of positions, and the cure was to fetch the foreign ones. And we expected vectors to cut a gradient's cost to a third.

**Not built.** A block could compute the next state's terms just behind its rule, while the rows are in the cache. The loops that this would spare are 3 to 4% of the step, and the rule would then miss those lines itself.
