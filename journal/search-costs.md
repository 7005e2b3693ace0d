# The search's costs, part by part

**The problem.** On stable slots `cortex` was 1.74 times as fast as ae355da on one core, of an aim of 3.5, and a third of its step was the search
([kept-pairs.md](kept-pairs.md)). A hand-made stepper takes 30 ns an update in all. We wanted each part of the search at that stepper's cost.
**That is missed: the search fell from 24 ns to 20, and the hand-made one takes about 9.**

**Method.** A Zen 5 with `--simd avx2`, at a load of 90 to 170 on 32 cores. `cortex` is the whole run of 1,000 steps at scale 0.25, seed 4127. Variants shared one core
at the same time, and gave one digest. Seconds are the processor's. Each figure is one trial, and copies of one program differ by about 1%. Sharing a core
costs a program more the more it keeps in the cache. Parts were timed by counters in the code, which add about 1 ns. Nothing here is from a quiet machine.

## `cortex`

| ns an update | 2a723ab8 | Now | By hand |
| --- | ---: | ---: | ---: |
| Kept pairs of segments: their positions, and measuring them | 2.9 | 2.9 | |
| Their terms, with the first touch of the visible rows | 2.3 | 2.0 | |
| Lists and tables of sums | 2.1 | 1.8 | 2.5 to 3.4 for these three |
| Listing pairs, with the index and the order of a sort | 1.3 | 2.6 | 1.4, without the order |
| Fast segments, with their terms | 4.1 | 2.3 | 2.4 to 2.8 |
| All pairs with cell bodies | 2.2 | 1.9 | 2.7, with their rule |
| Extents, marks, subpopulations and faces | 4.3 | 2.9 | Inside its rule |
| Finding ids | 2.3 | 1.0 | 0: a birth knows its slot |
| The signals' queries | 1.9 | 1.4 | 1.0, with their rule |
| The guidance grid | 0.7 | 0.7 | 0.2 |
| | **24.1** | **19.6** | |

"Now" also has faster gathers of a term's fields and the signals on lanes, which are not of this entry. The hand-made stepper ran on a core of its own.

| Change | Its own gain |
| --- | --- |
| **Anchors are renewed without a sort.** That takes about 25 ns an agent, a fifth of a sort, so it has a period of its own, of about 8 steps. Fast segments fell from 3.3% to 1.9%, and sorts came every 56 steps, not every 20 | 13.89 s to 13.18 |
| Marks hold the offset from the anchor, in saturating bytes. Packing a move into them transposes it too, and a hop needs no test. The plug-in's loops over extents lose their tests for NaN | 4.05 ns to 2.70 |
| An id is first sought among arrivals, and among agents that have just asked. That serves both links of a birth | 1.59 ns to 0.92 |
| A kept index is read through before the fast agents search it, and what they find is prefetched | 2.5 ns to 1.7; 11.88 s to 11.45 |
| Lists of fewer than two are not sorted | 0.3 ns |
| Terms are listed and added by vectors | 2.2 ns to 1.7 |
| A block's positions are read through, and not prefetched | 10.34 s to 10.21; `spheres` 5.47 to 5.36 |

**Why it stops there.** Under this load one core gets a cache line in 7 ns from a stream, and in 12 from scattered loads. The search touches about 0.7 lines an update:
0.25 of positions, 0.15 of visible rows, 0.17 of the kept index, and the rest for pairs and listing. That is 6 ns before any arithmetic, and we estimate 70 instructions besides.
The hand-made stepper keeps a segment's diameter in the fourth word of its position, so its pairs touch no row, and it has no faces between blocks.

**Prefetches in a burst are dropped.** After 192 prefetches of 12 KB in a random order, a chase through those lines took 26 ns a line. After as many loads it took 2, and cold 80.
That is probably why prefetching the kept index had gained nothing before.

## The released `cortex`, which nobody rewrote

Its plain term branches on the diameters that it loads, so it waited for one row after another.

| Change | Its own gain |
| --- | --- |
| The rows of a batch are prefetched before a plain term | 22.72 s to 20.14; the term fell from 32 ns to 9, and the prefetches take 4 |
| A plain rule's link words, ids and written rows are prefetched | 19.03 s to 18.31; in another trial 17.15 to 16.56 |
| And what its guesses lead to is asked for inline, also across the end of a page | 18.31 s to 17.37, for links within the kind only. With the last row, and for all kinds: 14.82 to 14.13 |

Without any prefetch of guesses it took 18.02 s in place of 16.56. Against ae355da it now takes 16.30 s for 18.76: **1.15 times, of a bar of 1.5.** The rule with its loop is half of this model's step.

## `spheres` and `clustering`

| | ae355da | Now | Times as fast | Aim |
| --- | --- | --- | --- | ---: |
| `spheres`, side 60 | 8.19; 7.35 | 5.63; 5.42 | 1.45; 1.36 | 1.8 |
| `clustering` | 9.67; 10.10 | 7.21; 7.02 | 1.34; 1.44 | 1.8 |
| `plain_spheres`, which loops over its neighbours | 1.93; 4.07 | 2.23; 4.78 | **0.87; 0.85** | 1 |

All three are **missed**. `spheres` has 2.6 pairs an agent, which take 36 ns of 58 if they are kept and 40 if they are searched afresh. Their term is only 5 of those.
`clustering` has 11 pairs an agent, at 12 ns each: search 2, measuring 3, the term 4, and adding 3. With a free grid it would just reach 1.8.

| Change | Its own gain |
| --- | --- |
| The next batch of kept pairs is prefetched | `spheres` 5.31 s to 5.13 |
| `clustering`'s rule on lanes, with [the grid's changes](voxels-on-vectors.md) | 7.31 s to 6.11 |
| Offsets of binary64 positions are rounded before they are oriented and packed | `clustering` 38.7 ns to 35.2 |
| No index is kept where most agents ask for their neighbours | `plain_spheres` 2.70 s to 2.23 |
| A block's ids are read through before its lists are sorted | `plain_spheres` 4.88 s to 4.78 |

What `plain_spheres` still loses, 20 ns of 168, lies in its rule (8), the exact test (6) and the sorts' ids (6). Each reads neighbours in place, where ae355da read copies that it had just made. We found no cure.

## Losers

| Option | Figures |
| --- | --- |
| [Adding kept pairs a few pages ahead of the rule](experiments/sweeping_kept_pairs.patch), which prefetches for both | `cortex` 10.10 s against 10.12, and its released source 20.32 against 20.14. From 1 to 14 pages ahead it was much the same. About a quarter of the pairs leave their page, and the rule passes 90 KB through the cache for each. [in-place.md](in-place.md) had tried the like |
| Prefetching rows before a term on lanes | 10.12 s against 10.05: its gathers overlap their misses already |
| Reading the kept index through before the signals' lists | The released `cortex`: 18.90 s against 19.01 |
| Skins of 0.06 and 0.08 of the range, for 0.1 | `cortex` 11.39 and 11.38 s against 11.45; `spheres` 5.67 and 5.62 against 5.63, and 5.81 with 0.12 |
| Renewing less often; sorting twice as often; cell bodies seldom kept | 11.42; 11.56; 11.35 s against 11.45 |
| Adding the terms of four quarters of a batch in turn, so that none waits for the last one's store | `clustering`: 32.9 ns against 31.0 |
| Working out the addresses of all sums first | `clustering` 7.53 s against 7.15 |
| For `plain_spheres`: a sort in about every eighth step; reading foreign ids beforehand too | 160.5 and 159.8 ns against 158.9 |
| Passing a query's `Sought` without a stalled load, which had 4% of the samples | `plain_spheres` 4.88 s against 4.88; `epidemic` 2.70 against 2.74 |

**Wrong guesses.** We had planned a second, small index for newborns that rest. But the dear part of a sort is moving the columns, which anchors do not need.
We took the slow adding of `clustering`'s terms for a chain of stores and loads, and both cures for that lost.

**Not built.** A block could keep each fast agent's anchored partners while it stays put, for about 1 ns. The fields that a term reads could lie beside the position, for about 1.5.
