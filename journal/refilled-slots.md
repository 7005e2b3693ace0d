# Models that the slots had made slower

**The problem.** With [stable slots](stable-slots.md), `epidemic` ran at 0.72 of the last release, and two million wide agents with an empty rule at 0.5.
Neither has links or resting agents, so they paid for the slots and got nothing.

Unless a table says otherwise, figures are seconds of user time with AVX2 on a busy Zen 5. The builds of one row shared one core, at the same time.

## Vacant slots

In each step 6% of `epidemic`'s people leave their block, and 16% in the small world. A slot held one agent between two sorts, so it sorted in every step or every other.

Only two things remember a slot: a link word, and the kept pairs or index of a block. So a kind that no link leads to, in a block that has set no anchors, now gives its vacant slots to arrivals.
Its visitors use the same slots in each state.

| `epidemic` | ae355da | Slots | With the change |
| --- | ---: | ---: | ---: |
| 200,000 people. Refilling alone (not on one core) | 2.30 | | 3.29 |
| And prefetching the refilled slots; readers found by bands | 2.87 | 3.76 | 3.40 |
| And refilling in states with a sort too; no copies through the stack | 2.86 | 3.92 | 3.27 |
| 2,000 people. The second row | 0.99 | 1.23 | 1.31 |
| The third | 0.75 | 0.90 | 0.72 |

**Wrong guesses.**
- We took the sorts for the whole loss. They were about half. The rest is spread over cache misses: a step reads one generation of 32 bytes and writes another, where it had changed 24 in place.
- At first a state with a sort did not refill, since that seemed pointless. But its vacant slots were counted, and called for the next sort. The small world never left that loop.
- A refilled slot is four cache lines that have gone cold since the step, where an appended one follows the last. Without a prefetch, filling took five times as long as appending had.
- Positions were put together on the stack and copied with one wide load. That waits until all earlier stores have reached the cache, and those were misses.

**Not built.** Refilling while anchors are set. Marks would void the old pairs, but a neighbour may read the slot's position while it is written.

## Kinds that nobody sees

They wrote two generations of positions and of visible fields that no rule could read. They now have one of positions. With a plain rule they have no visible columns, since the record has those fields.

| Two million agents of 224 bytes, 60 steps; MB resident | ae355da | Slots | Now |
| --- | --- | --- | --- |
| All fields visible | 2.90; 590 | 5.49; 1,578 | 3.11; 589 |
| All private | 2.57; 590 | 3.02; 656 | 2.80; 589 |

A kind that is seen still holds 64 bytes of positions in binary64, and its visible fields twice more. That is the price of being read in place. Points of 28 bytes would spare 8, and straddle cache lines.

## A survey

After those changes, against ae355da in turn on a quiet Zen 3, with a fresh seed and equal digests. Seconds of stepping. The cases of one thread ran side by side, which makes them good to about a tenth.
Since then, columns have got [whole huge pages and more prefetching](full-machine.md), no index is kept where most agents ask for their neighbours, and idle threads make no tallies, which `monolayer` had paid for.
So the table is older than the last section.

| | Threads | ae355da | Now | Speed, by medians |
| --- | ---: | --- | --- | ---: |
| `epidemic`, 2,000 people | 1 | 3.56, 5.47, 3.76 | 3.65, 3.72, 3.83 | 1.01 |
| | 32 | 0.67, 0.66, 0.64 | 0.65, 0.65, 0.63 | 1.02 |
| 200,000 | 1 | 4.65, 5.17, 5.00 | 5.19, 5.13, 5.45 | **0.96** |
| 100,000 | 32 | 0.63, 0.68, 0.63 | 0.47, 0.46, 0.45 | 1.37 |
| 4 million | 32 | 1.49, 1.60, 1.48 | 1.84, 1.81, 1.78 | **0.82** |
| `plain_spheres`, 2,000 | 1 | 3.12, 3.71, 3.52 | 3.72, 3.64, 3.71 | **0.95** |
| 430,000 | 1 | 3.75, 4.08, 4.07 | 4.88, 4.69, 4.60 | **0.87** |
| 2 million | 32 | 0.99, 1.00, 0.97 | 1.13, 1.10, 1.08 | **0.90** |
| `questions` | 1 | 4.22, 4.08, 4.32 | 4.17, 4.31, 4.43 | **0.98** |
| `monolayer`, a few cells | 1 | 1.63, 1.85, 1.71 | 1.77, 1.70, 1.66 | 1.01 |
| | 32 | 0.50, 0.39, 0.41 | 0.55, 0.48, 0.55 | **0.75** |
| `spheroid` | 1 | 3.71, 3.98, 3.87 | 2.81, 2.57, 2.61 | 1.48 |
| | 32 | 0.36, 0.34, 0.33 | 0.22, 0.22, 0.20 | 1.55 |
| `clustering` | 1 | 4.61, 4.96, 4.45 | 3.90, 3.76, 3.67 | 1.23 |
| | 32 | 0.84, 0.92, 0.86 | 0.62, 0.64, 0.58 | 1.39 |
| `oxygen_ball` | 1 | 1.11, 1.42, 1.13 | 1.17, 1.11, 1.38 | **0.97** |
| The empty rule | 1 | 3.06, 3.52, 3.03 | 3.27, 3.27, 3.17 | **0.94** |
| | 32 | 0.51, 0.55, 0.53 | 0.33, 0.34, 0.34 | 1.56 |
| `colony_and_strays` | 1 | 3.17, 3.27, 3.34 | 3.04, 3.40, 3.17 | 1.03 |
| `clump` | 32 | 4.76, 5.02, 4.68 | 4.71, 4.29, 4.10 | 1.11 |
| The released `cortex`, 70,000 | 1 | 5.05, 5.59, 5.21 | 4.97, 5.25, 4.28 | 1.05 |
| 100,000 | 32 | 1.21, 1.26, 1.10 | 0.74, 0.68, 0.69 | 1.75 |

## What is left

**Large `epidemic` and `plain_spheres` are still slower than they were,** both at about 0.9 on the busy Zen 5. With 600,000 people `epidemic` also holds 141 MB, against 86.

Locating agents in the index was a tenth of `epidemic`, three times its old cost. We took that for first touches of positions, and prefetched them, in vain.
In fact most of it was one vector's latency for each agent that asks alone. A page is now located at once if one in twelve asks: 3.96 and 3.81 s became 3.76 and 3.61, where ae355da took 3.36 and 3.24.

Two thirds of the remaining gap are in the plug-in's loop, which takes 1.3 times as long as it did. Three places stand out:
the first touch of a neighbour's visible row; `Sought`, which is stored as two words and loaded as one; and the test for vacant slots where visible fields are copied.
