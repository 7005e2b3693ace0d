# A leaner step: fewer waits for memory, and fewer copies held

**The problem.** After [large blocks](large-blocks.md), `cortex` stepped only 1.06 times as fast as at 02fc94b, and its profile was flat. A node also held
every rim twice, and all visible fields twice, so `cortex` took 483 bytes an agent and `churning_spheres` 860.

Figures are ns for an update from step 700, by [block_step_timer.cpp](experiments/block_step_timer.cpp), with the variants sharing a core of a busy machine.

## Instructions or waiting?

We had concluded that instructions count, since a busy host slows all functions alike. **That was wrong for the rule's loop.** Three ways of cutting its own
instructions changed nothing, and leaving its prefetches out cost 8 ns.

| In the rule's loop | Its ns |
| --- | ---: |
| As it was | 29.6 |
| Visible fields copied as whole vectors; or two agents behind the rule | 29.4; 29.4 |
| Prefetching for four agents at a time | 29.3 |
| No prefetch of visible fields or of the next slab | 38.1 |
| *Another trial:* as it was | 32.4 |
| **Prefetching what the first two guesses lead to, 10 agents ahead, and no slab** | **30.1** |
| Prefetching the pair sums | 32.3 |

[bottlenecks.md](bottlenecks.md) had rejected prefetching by guesses, when blocks fitted the cache.

## What was changed

| | Gain |
| --- | --- |
| Kinds step in order of their size. Signals then search the segments' index before the segments' rule has driven it out of the cache | 1.5 to 2 |
| Guesses at ghosts are renewed by the ghosts' tags before the rules run | At first none: colliding tags spoilt good guesses. With a check of the tag, about 1.5 together with the next row |
| A link with no guess is sought from the newborn onwards, and a fifth link no longer overwrites the first one's guess | |
| Rims are written with no branch on the format, from a list that vectors make | 1.4 |
| The end of a move prefetches the next batch's positions | 0.7 |
| A kind that no code can look at has no rims and no ghosts. The plug-in knows, since `neighbours<Kind>` and `find<Kind>` are templates | 7% of the ghosts of `cortex` |

Together: 120, 108 and 109 became 105, 98 and 97. **On 13 real machines the gain was less**: a median of 1.06 times, from 1.01 to 1.35, and 1.13 times 02fc94b (0.88 to 1.31).
Blocks of 5,000 were slower on ten of them, and so were blocks of 8,000.

Searching all nine rows for a signal without a branch lost 0.8, and a counting sort with ranks gained nothing.

## Rims held once

Two states' rims are in use at once, but a face has only one reader. If that reader frees it, a face has on average one table. Who takes the room back matters:

| | ns, against the old rims | Bytes an agent (374) |
| --- | ---: | ---: |
| [Pages of 2 KiB](experiments/README.md), from a list in each thread | +6 | 345 |
| Pages of 16 KiB | 0 | 388 |
| Whole tables, from the heap | +2 | 346 |
| **Whole tables, of which each thread keeps 3 MiB** | -5 | 346 |

(The first three rows include the renewed guesses, and the last the mended ones.) We expected recycled pages to be warm. They were not, and scattered pages also
defeat the processor's own prefetching. A call of the heap took nearly 2 µs, since its trees are never in the cache.

## Visible fields held once

A block kept a dense copy of the visible fields, so that its step could begin with one quick copy. Reading them from the records costs `cortex`, which shows 48 of 216 bytes,
13 ns. `churning_spheres`, which shows all, is 3% faster without the copy, and holds 368 bytes and not 608. So the copy is kept only up to 64 bytes.

On 8 nodes, with saves, the mean node now peaks at 337 bytes for an agent of `spheres`, 487 of `churning_spheres`, and 441 of `cortex`. A node of `cortex` with 1.54 million agents had 515 MiB in its blocks, 27 in scratch
arrays, 23 in shared code, 16 in the heap's holes and 28 elsewhere; a save added 20. Positions of 12 bytes, in place of 24, are the next thing to try.
