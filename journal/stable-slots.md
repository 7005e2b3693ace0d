# Stable slots, read in place

**The problem.** Two thirds of the main job was the step, at ten times the cost of the bytes that it must touch. In each step a block copied
its own agents and its neighbours' boundary layers, indexed them, searched all pairs afresh, and looked again for every link across a face,
since a ghost had a new place each time. Two stand-alone steppers, laid out by hand for `cortex`, were 4.4 times as fast on one core. They
rested on one thing: an agent keeps its slot, so that pairs and links can be kept too. The engine had to do that for any model, on any number
of threads and nodes.

## Whose slots

| Option | |
| --- | --- |
| One part for each core, with copied ghosts | The stand-alone stepper lost 4 to 8% to its faces at 1.6 million agents a part, 11 to 20% at 200,000, and 40 to 55% at 25,000. A part is in one state, so threads would wait as nodes do. Replayed on traced speeds, that takes 1.44 times the mean work, and free blocks 1.18 |
| Blocks with their own arrays, which pull the ghosts that they need | Everything is local, and sorts need no agreement. But at 25,000 agents 27% are ghosts, which we put at a quarter more memory traffic. Not built |
| A slot is a page number and an offset, looked up in a table | Nothing ever moves, but each lane of each link needs one more dependent load. Not built |
| **One slot space for each kind on a node, lent to blocks in pages of 256** | Tiles in place cost the stand-alone stepper 14 to 21% at 25,000 a thread. The blocks' dataflow stays |

Only what others read is in that space: ids, and two generations of positions and visible fields. Private columns stay with the block, so a
ghost has none, and a block of eight wide agents does not take a page of them.

The columns grow by `mremap`. Reserving addresses for the worst case would take the node's memory once for each kind, which `ulimit -v` refuses.
Each job holds its own thread's lock, and the thread that must grow a column takes them all. That happens once for each quarter of growth.

## Who shows an agent that has moved

The first plan left a migrant visible in its old slot for one state. But far moves and jumps of a cut land where the old block is not read, so
they need copies anyway, and the new block would have to hide the old slot from its own agents. So there is one mechanism: whoever is born or
leaves travels as a row, and each other block that can see it gets a *visitor* for one state. A step then never takes a slot.

## When a slot is given again

Filling holes at once would spare the sorts of kinds that churn. But a neighbour may follow a stale link into the slot while its owner writes it,
and an agent that returns to its own old slot would pass the check of its id with half of its fields written. So a slot holds at most one
agent between two sorts, and kinds that churn are sorted more often. Kinds that no link leads to [have since been spared that](refilled-slots.md).

## Sorts

- **In place.** Sorting into new pages needs no waiting, but where all blocks wait for the solver, all would hold both copies at once. Instead, in a
  state with a sort, a block steps on only when its neighbours have sorted too.
- **Links out of the block are forgotten.** Remapping them needs each neighbour's table of new slots, for as long as any reader lags. About 2.5% of
  `cortex`'s links cross a face, by the geometry, and they are found again by id.
- **Each kind has its own period,** a power of two that is worked out from counts of vacant slots, arrivals and fast agents. No clock has a say, so a
  simulation replays. The plan does not name the steps: nodes sort in the states that the period divides, and so agree without a message. Sorting in
  different steps had cost the stand-alone parts 29 to 46% of wall time.

**A wrong guess.** We had argued that a page which a sort frees can be lent again at once, since whoever has links into it forgets them in its own
sort. But a neighbour first takes pages for its arrivals, and could get just that one. Its links into the page then passed for links within the block.
`cortex` at scale 0.25 kept its digest, and at 0.6 crashed in step 801.

## Messages

Delivery read every id of the block in each step that had a message: 16 bytes an agent, of about 200. A block now keeps a table from id to index
between sorts, of 8 bytes an agent, and makes it only if messages come.

## The schedule

One lock was taken twice for each job. Now `StageGraph` says what waits for what, as atomic counters, and `JobQueues` who runs it: a queue for
each thread, whose first deadline the others can read without its lock. Plain work stealing was rejected, since a thread with only inner blocks
would run ahead while the border waits in another's queue. Some locks are still shared: a peer's frame among the blocks near it, the far frames in
steps with far moves to other nodes, and the schedule's own while a save's chunks are handed over.

## Memory

On one thread, with 2 million agents and default saves, a node's resident memory peaked at 396 bytes an agent for `cortex`, and at 391 for `spheres`. One run each.

Three things that the first version got wrong, all found by tests of nodes with little memory:

| Fault | Figures | Now |
| --- | --- | --- |
| Kept pairs counted as state | `tumour` on small nodes: 60 bytes an agent of 410, and runs that had fitted failed | They are a cache. They do not count, and are given up when they do not fit beside the state |
| Each small table took a page | 105 bytes an agent for the ghosts of blocks of 500 | Half-empty pages share the margin for buffers. They still take the memory |
| After a burst of jumps, all old slots stayed for two or three steps | 357 MiB of state in place of 223; a second burst peaked at 727 MiB, with a limit of 600 | Blocks that lose most of their agents bring on a sort in the next state |

A model with positions in binary64 holds 64 bytes of them an agent, where it held 24.

## Speed

The stepper, the search and the lanes were built together, so the stepper's own gain was not measured apart. All three, against ae355da in turn on a quiet machine:

| Seconds | ae355da | Slots | Speed, by medians | Aim |
| --- | --- | --- | ---: | ---: |
| `cortex`, one core | 17.3, 17.2, 17.0 | 10.2, 9.9, 9.7 | 1.74 | 3.5 |
| Scale 19.2, 32 threads | 100.1, 91.9, 85.7 | 53.5, 46.2, 48.4 | 1.90 | 2.8 |
| Scale 19.2, 32 nodes, which also take turns on the cores | 136.6, 134.4, 114.1 | 58.4, 57.6, 54.8 | 2.33 | 2.2 |
| The released `cortex`, one core | 17.5, 17.1, 16.9 | 16.6, 16.0, 16.1 | 1.06 | 1.5 |
| `spheres` | 12.5, 12.3, 12.0 | 8.7, 8.5, 8.6 | 1.43 | 1.8 |
| `clustering` | 17.9, 17.6, 17.5 | 15.5, 15.1, 15.3 | 1.15 | 1.8 |
| `epidemic` | 6.3, 6.5, 6.2 | 8.8, 8.7, 8.6 | **0.72** | 1 |

In one profile of a
core on a busy machine, ending moves took 3.2% of the time, sorting at least 3.6%, and the table of ids 0.7%.

The released source of `cortex` was **slower** at first on that busy machine: 150 ns an update against 112. The copies had also been the prefetch, as
[in-place.md](in-place.md) warned: a pair term's scattered reads are now the first touch of a block's visible column.

[full-machine.md](full-machine.md) has blocks of other sizes, a thin outer ring of them, and stepping a block twice while it is in the cache.

## Found by an independent test

| Fault | Now |
| --- | --- |
| A kind had one extent, and the last declaration won. A second `neurite::Mechanics` took the first one's contacts away, in the reference too | A term keeps the extents that it was added with. The search uses the widest |
| In a rule on lanes, a bare `sqrt` of a `float` was computed in `double` for one agent and in `float` on lanes, so the digest depended on `--simd` | Argument-dependent lookup finds neither it nor `abs` and the others, so that does not compile |
| Extents and subpopulations' tests ran outside any `ModelCall`, so an endless loop there hung the run | They are named, by step and kind, but not by agent |

## What remained

This is the list of the first version. [movers.md](movers.md), [search-costs.md](search-costs.md) and [full-machine.md](full-machine.md) say what became of it.

**Unchanged models that were slower** than before the slots are in [refilled-slots.md](refilled-slots.md).

**Speed.**
- The segments' rule takes about 270 instructions with AVX2, where the hand-made one takes 130 ([rules-on-lanes.md](rules-on-lanes.md)). Moving fields between columns and lanes is a third of the main job.
- `spheres` has gained 1.4 and `clustering` 1.2, of an aim of 1.8. Grids are read lane by lane, and the rules of `clustering`, of the cell library, of cell bodies and of signals are plain.
- Newborns that rest stay fast until the next sort ([kept-pairs.md](kept-pairs.md)). See also what was not tried, above.
- A restore on 32 threads takes 220 ns an agent, and its serial part has not been found. The ghosts' codec has not run on a real network, and without AVX2 it is three times slower than the last. Margins of grids, migrants and visitors go raw.

**Limits.** Fixed-point worlds longer than 2^32 units are still refused, so `Space::origin` is unused: use it or delete it. Worlds of over 3 million radii keep no pairs. Ghosts reach as far for every field of a kind.

**Not tested.**
- The whole suite has never run on one commit. Nor have the fuzzers' build, `cortex` under the address sanitizer, the long random tissues, or all planted bugs: the fifth is rewritten, and not shown to be caught.
- Nothing was compiled for aarch64. No test has an extent that throws, or a frame that forecasts a column that does not exist.
- `HopelessGaps.ANodeThatJoinsEndsThePause` passes or fails by the phase of the saves, since a replay waits for the active run's next regular save. Halting the run for it is two lines, which no test covers yet.
