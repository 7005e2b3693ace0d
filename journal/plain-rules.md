# What unchanged models still lost

**The problem.** After [refilled slots](refilled-slots.md), `epidemic` ran at 0.96 of ae355da, `plain_spheres` at 0.9 and a `monolayer` of a few cells at 0.75.
The aims: never slower, 1.2 in the median, and 1.5 for the released source of `cortex`.

**Method.** A busy Zen 5 with `--simd avx2`. The builds of one comparison shared one core at the same time, and gave one digest. Each figure is one trial, in ms of samples or seconds
of user time, and copies of one build differ by 1 to 2%.

## In the plug-in

Each row is on top of those above it.

| Change | Its own gain |
| --- | --- |
| Random words are assigned one by one. One assignment of their array had kept all of an `Agent` in memory, with 20 dead stores an agent. The disc's draws take two operations, not five | `epidemic` 3.00 s to 2.94; the released `cortex` none |
| A link's offset is subtracted as integers, and an agent's own position is found with one load | The released `cortex` 5.63 s to 5.45 |
| The first two guesses are prefetched without a branch, and only within one kind; ids are prefetched by groups | It, 5.45 s to 5.36; `epidemic` 2.92 to 2.85 |
| A query's `Sought` is put together in a register | `plain_spheres`' rule 1,056 ms to 964, and in another trial 1,113 to 1,068 |
| **A plain term is rounded to quanta in a loop of its own, on vectors.** The rounding had more instructions than the term. No model's code is in that loop, and the reference rounds singly | The released `clustering` 2,650 ms to 2,267; `spheres` 2,188 to 1,917; `colony_and_strays` 2,000 to 1,762; `cortex` 5,629 to 5,516 |

## In the engine

| Change | Its own gain |
| --- | --- |
| **The positions and ids of a stretch's candidates are prefetched in one short loop.** This is the cure that [search-costs.md](search-costs.md) had not found | `plain_spheres` 4,581 ms to 4,275 |
| So are the rows of its neighbours | Not timed alone. With the row above and the next, the released `cortex` 7,825 ms to 7,687 |
| The rows to scan are listed for 32 seekers at a time, without the corners that are out of reach | `plain_spheres` 4,581 ms to 4,444 |
| Philox takes four vectors in turn, not two | `epidemic`: 305 ms to 245, of 4,900 |
| A count is observed without a further call | 110 ms to 46 |
| A migrant's record and ghosts are copied without `memcpy`'s call | 122 ms to 30, of which 60 came back in the callers |

## A tiny model

A step of `monolayer` with four cells computes for 2 µs, and took 24 to 34 where it had taken 17. **We blamed the schedule, which was innocent.** The model has a reading with a lag of 10,
so it goes to the coordinator and back every ten steps. [The coordinator's thread](coordinator-thread.md) had added two wakings to that trip.

| 100,000 steps on one thread | Seconds | ae355da in the same minute |
| --- | --- | --- |
| As it was | 2.26, 2.47, 2.93 | 1.77, 1.89, 2.31 |
| The loop takes the stepper's events at most every 200 µs | 2.66, 3.11, 3.19 | The same |
| The steps of one turn share a report | 2.54, 2.86, 3.14 | 1.70, 1.72, 1.93 |
| **A cluster that starts with one node coordinates on that node's loop** | 1.87, 1.92, 2.16 | 1.53, 1.80, 1.91 |
| With that, shared reports, and the loop woken once in 64 jobs, which ends their overlap | 1.98, 2.06, 2.26 | The same |

## Where that leaves them

**All three aims are missed.** These are the speeds against ae355da, from the same sources, on one thread and without the kernel's time. None is from a quiet machine.

| | Times as fast |
| --- | --- |
| The released `cortex` | 1.43, before the rounding on vectors, which gave 2% |
| The released `clustering`; `spheres` | 1.26; 1.25 |
| `colony_and_strays`, by a sum; by a count | 1.19; 1.20 |
| `epidemic`, 2,000; 200,000 | 1.10; 1.03 |
| `uneven`, before the rounding; the empty rule | 1.09; 1.06 |
| `plain_spheres`, 2,000; 430,000 | 1.03; 1.02, with a scan that has since been bettered |
| `scatter`, whose agents all go far | 1.00, but **0.90 to 0.96** with the kernel's time, which is mostly for fresh pages |
| `questions`, with 54 neighbours each | **0.91 to 0.95.** Its exact test takes a fifth longer, for a reason that we did not find |
| `monolayer`, a few cells, by the clock | **about 0.93** |

The median is 1.06. On 32 threads of a machine with a load of 60, `epidemic` with 4 million people stepped for 2.27, 2.37 and 2.41 s against 2.42, 2.84 and 2.85, but used 5% more processor time.
`plain_spheres` with 2 million took **1.53, 1.67 and 1.83 s against 1.30, 1.52 and 1.54.**

**Not built.** In the main job, routing, tables of ids and the set-up of pages take about 3.5% together, and no one function more than 0.5. A kind that nobody sees gets messages only in a first state, so it could do without its table of ids.

## Losers

| Option | Figures |
| --- | --- |
| Blocks of 4,000, 8,000, 32,000 and 64,000 agents | `epidemic` 3.60, 3.26, 3.18 and 3.14 s against 3.06; `plain_spheres` 3.01, 2.73, 2.89 and 2.95 against 2.81 |
| Prefetching six pages ahead, not one | `plain_spheres` 4,527 ms against 4,581; `epidemic` 4,891 against 4,838 |
| Counting a refill as full disorder, so sorting more often | `plain_spheres` 4,569 ms against 4,581 |
| Listing the rows for lone seekers too | `epidemic`'s search 318 ms against 255 |
| Testing all listed rows first, and appending afterwards; always scanning 16 candidates | The search 979 and 988 ms against 883 |
| `std::copysign` in the rounding | 3% of the released `cortex`, but clang++ calls the library for it, which a model may not. The figures for rounding on vectors are on top of it |

We also suspected that this processor lets no load pass a store whose address is unknown. A loop made to show that took 1.25 ns a turn against 1.20.

## Memory

`test_far_moves_that_just_fit_fail_no_run` had peaked at 584 of its 600 MiB ([memory-on-credit.md](memory-on-credit.md)). Its two workloads of migrants now peak at 501 to 518 in nine runs, and also end well with a limit of 560.
Nothing was changed for that. The likely cause is that kinds which nobody sees have since lost their second generation. What remains is the state, 184 MiB, and all of it once more as migrants.

The aim for a node of 2 million agents is 400 bytes each, saves included. **It is missed.** These are peaks of resident memory on one thread, one run each.

| | Bytes an agent |
| --- | ---: |
| `spheres`, as it was. Its energy, which is summed in steps 100 and 200 only, listed a second copy of the kept pairs | 451 |
| Terms of one range share their pairs | 411 |
| A vacant slot costs the sort planner 0.4, not 0.25, which is to halve the period of 128 steps. The time went from 5,500 ms to 5,404 | **405** |
| `cortex` | **409 to 417** |

An agent of `spheres` has 280 bytes of columns and 55 of kept pairs and index. One of `cortex` has 310, of which 96 are the two generations of its visible fields, and 18. Lists of slots, tables of ids and visitors take 7 and 20.
The heap's holes take 8 to 33, and the rest is the program and its scratch arrays. What is kept is a cache, which a node gives up when memory is short.
