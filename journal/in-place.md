# Neighbours read in place, swept blocks, and kept pairs

**The problem.** [large-blocks.md](large-blocks.md) only estimated two designs for the step of `cortex` on one core. We measured both, and a
third. The engine is unchanged.

| Design | Speed, over the engine's | Bytes an agent (engine: 374) |
| --- | ---: | ---: |
| Large blocks, swept in slices | 0.97 | 374 |
| Neighbours read in place | 1.10 to 1.16 | 391 |
| The same, with visible fields held only twice | 1.08 to 1.13 | 353 |
| In place, with pairs kept for 16 steps | **1.29 to 1.38** | 421 |
| The same, with visible fields held only twice | 1.25 to 1.31 | 384 |

Figures below are ns of processor time for an update, at `scale=1.6`, over 48 steps after 33. The engine is ee4f8ea. The variants of one table
shared a core at once, on a machine with 30 to 80 busy threads for its 32 cores, so compare only within a column. **None ran on a rented machine.**
Every run ended with the engine's digest, but for the bound that is marked.

## Swept blocks

`swept_pairs.patch`, [of a draft](experiments/README.md), sums the pairs of segments just ahead of their rules. An agent that has filled a hole is out
of order, and makes the exact sweep jump ahead. So a second form does not wait for those: its sums are wrong, and it is only a bound.

| Agents in a block | Not swept | Swept | The bound |
| --- | ---: | ---: | ---: |
| The default, about 13,000 | 102.4 | 105.9 | 105.3, or 104.9 with a longer prefetch |
| 40,000 | 137.6 | 141.3 | 139.4 with the longer prefetch |

The patch prefetches neither the sums nor the ghosts, so a better sweep is possible. But there is little to win: with 40,000 agents, rims and
gathering fall only from 9.3 ns to 7.7, while the copies, the signals' search and finding ids, which are not swept, rise by over 7.

## Neighbours in place

[The prototype](experiments/in_place), which was [built on a draft](experiments/README.md), runs the unchanged model, as a plug-in, with the engine's search, grids and checks of moves.

- Each kind has one set of arrays for the world. A *tile* of about 4,000 agents owns a range of *slots* in them.
- Positions and visible fields have two generations. Rules and pair terms read any agent's slot, so a guess is a slot of 32 bits, and is right
  across faces too. A wrong one is looked up among the agents that changed slots in the last step.
- A rim is a list of slots. Ghosts' positions are still gathered, but only to sort them into cells.
- While a tile's rules run, the next tile's arrays and ghosts are prefetched.

About 20 ns of copies and finding go, and half of that comes back as waiting for memory: the copies had also been the engine's prefetch. The rule rises from 33 ns to
38, and in the worst run from 44 to 61.

## Kept pairs

Nearly all segments move in every step, but hardly at all. These are shares of the segments, in a sample of a sixteenth:

| Steps after 703 | Born since | Strayed over 0.06 um | Over 0.125 | Over 0.25 |
| ---: | ---: | ---: | ---: | ---: |
| 4 | 0.4% | 1.0% | 0.5% | 0.3% |
| 16 | 1.7% | 3.7% | 1.5% | 0.7% |
| 32 | 3.4% | 8.7% | 3.2% | 1.3% |

So every 16 steps, each tile lists its pairs out to the range plus twice a *skin* of 0.125 um, and keeps that list and its index. The fourth number of
a position counts how far the segment has gone since. Once that is the skin, or if it is born or changes slots, the segment is *fast*: its
kept pairs are ignored, and it is searched for afresh. Cell bodies and signals search both the kept index and a small one of the fast segments. Only
fast segments are in rims. Sums are integers, so the bits are the same. There are 1.35 candidates an agent in place of 1.30.

The settings hardly matter. From 4 to 32 steps, with skins from 0.06 to 0.25, seven trials took 81.4 to 83.9.

## The runs

Each figure is one core's. *Split* records lack the 40 bytes that are also among the visible fields, and are put together for each rule.

| | From step 400 | From 700 | From 900 |
| --- | --- | --- | --- |
| The engine | 111 106 111 112 | 103 117 109 110 | 105 101 101 108 |
| The engine, with eight guesses | 110 104 111 112 | 102 115 107 110 | 104 99 101 107 |
| In place | 100 89 94 99 | 90 105 94 98 | 93 93 92 98 |
| In place, split | 102 92 96 100 | 93 109 97 99 | 95 95 93 100 |
| Kept pairs | 87 75 80 85 | 76 87 74 81 | 83 78 81 78 |
| Kept pairs, split | 92 78 85 88 | 81 91 79 85 | 85 82 84 83 |
| In place, tiles in random order | | 98 115 107 105 | |
| Kept pairs, tiles in random order | | 85 97 82 89 | |
| Kept pairs, with a skin so thin (0.0001) that it is useless | | 121 137 138 132 | |

In four other runs from step 700, under a profiler, the engine, in place and kept pairs took 105, 81 and 70; 122, 103 and 88; 140, 125 and 108; and 137, 126 and 95.
Run one after another, each on a core of its own, they varied too much to be compared:

| | | | | | | |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The engine | 93 | 80 | 103 | 84 | 75 | 102 |
| In place | 75 | 66 | 96 | 83 | 74 | 93 |
| Kept pairs | 97 | 63 | 63 | 75 | 73 | 75 |
| Kept pairs, split | 85 | 72 | 74 | 99 | 71 | 72 |

## What lost on the way

| Trial | ns | Against |
| --- | --- | --- |
| The first form, in place | 104, or 116 with tiles of 1,000 | 112 for the engine |
| A list for each of a rim's 27 zones, with kept pairs | 86, 96 and 119, with tiles of 2,900, 1,200 and 500 | 99 for the engine |
| Tiles of 19,000, prefetching the next tile or the next slab | 105 or 97; with kept pairs 110 or 95 | 95 and 99 for the engine |
| Kept pairs, without prefetching ghosts | 76.1 | 66.7 with |
| Stores and record loads that bypass the cache | 67.6 | 66.7 without |
| Prefetching into the second-level cache only | 66.9 | 66.7 |
| Four guesses for a cell body | 94.6 | 82.0 with eight |

A cell body follows five links, so with four guesses two are wrong in every step. That is dear in the prototype, which then scans a tile. In the engine it costs 1%.

## What the prototype leaves out

- It has no scheduler, no other nodes and no router, and one patch of the grid for the world. Routing and allocating take about 3% of the engine's step.
- Tiles are equal and never grow. Its bytes count no spare slots, where the engine's count its spare room.
- Migrants land between steps, for all tiles at once. Free blocks would have to delay the reuse of a slot until their neighbours have stepped.
- Its moves and the loops round a pair term are written anew, for AVX-512 alone. Perhaps 2 ns of its gain could be had in the engine as it is.
- It runs only `cortex`. A model whose agents all move would have to keep no pairs.

## What we would build

Not the sweep, and not reading in place by itself: after what is left out, and in any order but the best, it falls short of 10%.

Reading in place **with** kept pairs clears that bar, even in random order (1.24 times). It needs the slots that stay: in today's copies a ghost has a new index in
each step, so every ghost would count as fast. Split records cost it 4 to 6%, and bring its memory near the engine's. Keeping must turn itself off for a kind when
many of its agents are fast. Other nodes' ghosts need slots that stay too, which we have not tried; nor positions of 16 bytes, which would spare 32 bytes an agent.

**Since then** the engine's own step has become [a tenth faster](lean-step.md), and takes 346 bytes. What kept pairs would add in the engine is thus about 1.1 times, for `cortex` alone,
at the price of a new stepper and of the aim for memory. They have not been built into it.
