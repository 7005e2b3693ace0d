# The search on stable slots: kept pairs, anchors and faces

**The problem.** The search was made anew in every step, on a copy of each block and its ghosts. In `cortex` that was 49 of 200 ns an update, and measuring
and adding pairs 18 more, though 96% of its agents hardly move. A stand-alone stepper that kept its pairs needed about 15 ns, of 39. It was laid out by hand
for one model, with one index for a whole core. The engine must do it for any model, in blocks that any thread may take.

## The design

| Question | Options | Chosen |
| --- | --- | --- |
| Who knows that an agent has strayed | Each block watches its neighbours' agents itself. But it cannot see who has come near | The block that moves an agent marks it, and lists the fast ones. A neighbour takes them by six bits, one for each face |
| Where the anchor is | A column of 4 to 16 bytes, and lists of agents that have just strayed, to void their pairs. Or a budget that each move uses up, which jitter would exhaust | In the spare word of the position: three bytes of ticks, six bits of extent, and a bit. A pair's two loads then bring all that is needed to void it |
| A term's reach | A function of both agents. The engine cannot tell when that changes, since other visible fields change in every step | An extent for each agent. One whose rounded extent changes is fast |
| Kinds that move | A second search for them | One search. A kind that keeps nothing is one whose agents are all fresh |
| Cell bodies, which are few and large | Always fresh, as in the stand-alone stepper | Anchored like any other, unless fast partners outnumber them 32 times |
| A sum that is first read long after a sort | List the pairs of all sums at each sort | List them when read, with twice the skin |
| Strays, colonies, and a window that meets itself round a wall | A test for each seeker, a scalar fold, and collapsed axes: three mechanisms | Each coordinate goes through a triangle wave. Cells cover a sample's bounds, and all else folds into them |
| Finding an id | Scanning tags of all ids, which streams 16 bytes an agent in each step that has a birth | The index that is there anyway; a hash table once that has cost as much |

A three-byte anchor repeats after 256 ticks, so a hop of that length would seem to be none. A move of over 63 ticks in one step therefore lost the anchor, until the bytes [came to hold the offset from it](search-costs.md).

## What it costs

A Zen 5 with AVX-512, at a load of 20 to 200 on 32 cores, where memory is slow. There are no figures from a quiet machine. `cortex`, scale 0.6, the whole run, by
counters in the code, before the changes in the next table:

| | For each update | ns, of 70 |
| --- | --- | ---: |
| Kept pairs, with their terms | 0.21 pairs | 5.2 |
| Listing them | | 1.0 |
| Fast agents, with their terms | 0.039 agents, 0.15 candidates | 5.9 |
| Extents, marks, subpopulations and faces | | 3.2 |
| Ids | 0.006, at 430 ns | 2.6 |
| The signals' lists | 0.065 | 2.0 |
| Clearing sums; the order of a sort | | 0.5; 0.5 |

That is 21 ns, or 30% of the step, where the stand-alone stepper's share was 38%. It was not run on this machine, so only the shares compare.

**The roofline.** A step reads about 11 bytes of kept index for an agent, and 2 of pairs. It is also the first to touch some 25 bytes of positions and fields, which the rule needs anyway.
At 10 GB/s that is 4 ns. We estimate 50 instructions an update, or 6 ns at three a cycle. So the search is at about three times its floor. The profile puts the rest in loads that
depend on each other: a cell's start, its codes, its slots, and then the position.

## What each change gains

Processor seconds on one thread. The variants of a row shared one core at the same time, and gave one digest. Copies of one program differed by under 1%. Each row is one trial.

| Change | Model | Without | With | |
| --- | --- | ---: | ---: | --- |
| A block with over 8 kept pairs an agent gives up | `clustering` | 7.04 | 5.95 | Never keeping: 5.96 |
| The same with over 6 | A clump | 6.56 | 5.66 | With other changes to the engine, which gave `spheres` 2% |
| So does one whose lists have over 12 entries for each indexed agent | `any` over 50 resting neighbours | 3.61 | 2.79 | Likewise |
| Keeping at all, with a skin of 1/16 of the range | `spheres` | 5.26 | 5.34 | **A loss** |
| A skin of 0.1, not 1/16 | `spheres`; `cortex` | 5.22; 17.90 | 5.03; 17.61 | 0.16 took 18.04 |
| A block's positions are prefetched in one stream | `spheres`; `cortex` | 5.34; 17.86 | 5.22; 17.65 | |
| Cell bodies kept up to 99 fast partners each, not 8 | `cortex` | 19.97 | 19.74 | With 1: 20.24. We took 32 |
| Sums with few terms are made a page at a time | `cortex` | 18.85 | 18.71 | Within the noise. It spares 32 bytes an agent of cache, which may tell on a full machine |
| Sparse lists are searched with an agent in each lane | `cortex` | 18.75 | 18.71 | Within the noise; by the counters, 2.0 ns to 1.5 |
| An id is first sought among agents that move as the asker does | `cortex` | | | By the counters, 2.6 ns to 2.1 |
| Slots scaled beforehand, and periodic walls crossed in integers | `spheres` | 5.50 | 5.34 | Not measured apart |

**Losers.** Prefetching the whole kept index before the fast agents search it: 18.33 and 18.38 against 18.39. Prefetching the visible fields of a batch before its term: 17.90 against 17.86.
Terms in one linked list for each page lost in cache misses what they saved.

**Wrong guesses.**
- We expected `spheres` to give up its anchors at once. Two thirds of its steps keep them. But its 2.7 pairs an agent cost the same either way, and keeping measures half as many again.
- We took the share of fast agents for the only thing that decides whether keeping pays. In `clustering` it lost 23% with few fast agents, since half as many pairs again are measured.

## Models whose agents all move

The whole engine against 7a7df4e3, timed as above, one trial each. The aim for `spheres` and `clustering` was 1.8 times, and is **missed**.

| | 7a7df4e3 | Now | Times as fast |
| --- | ---: | ---: | ---: |
| `spheres`, side 60 | 8.28 | 5.87 | 1.41 |
| `clustering` | 6.34 | 5.15 | 1.23 |
| `jumpers` | 3.01 | 2.76 | 1.09 |
| `tumour`* | 35.08 | 30.36 | 1.16 |
| `spheres` in double* | 2.25 | 2.15 | 1.05 |
| A clump of 1.7 million; a colony among strays | 6.14; 0.47 | 5.66; 0.45 | 1.08; 1.04 |
| `any` over 50 neighbours; the same as a pair sum | 2.96; 2.17 | 2.79; 2.05 | 1.06; 1.06 |
| **Agents that do nothing**, with 224 visible bytes; with as many private | 5.14; 3.73 | 10.03; 4.14 | **0.51; 0.90** |
| **`epidemic`**, scale 100; scale 1 | 2.60; 2.64 | 3.59; 3.00 | **0.72; 0.88** |

\* Before the wider skin and the last prefetches. The first three rows had the patch that is named below.

In `spheres`, the search and its pairs are half of the step. In `clustering` they are under a third, and the grid's gradients and deposits as much.

**`epidemic` is slower.** Its agents move two radii in a step, so many change blocks, and their slots stay vacant until a sort. It therefore sorts very often, and writes two generations of
32-byte positions for a rule that costs little. We guessed that the order by place was the waste. [Only closing up the slots](experiments/closing_up_without_ordering.patch) took 3.53 and 2.79 s, so it
was left out: copying the columns costs the same in any order. A kind to which no link leads could give a vacant slot to the next arrival, and seldom sort. Kept pairs allow that,
since an arrival is never anchored. Not built.

**Agents that do nothing are slower too,** though nothing searches for them. We take the cause to be the copy of their visible fields into the next generation, which nobody reads. It was not profiled.

## What remains

- Most of `cortex`'s fast agents are newborns that have come to rest. [search-costs.md](search-costs.md) takes that up, and the rest of this profile.
- A pair of `spheres` takes about 25 instructions to measure and add, mostly scalar loads and stores by slot. Lists with an agent in each lane need no scattered sums,
  but compute each pair twice and pad: we counted 34. Not built.
