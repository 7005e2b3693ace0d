# The second search: wide rows, short loops, and still no lists kept

**The problem.** With AVX2, `spheres` was 1.47 times as fast as LAMMPS, and the aim was 2. In its profile the [first
search](search.md) was 22%, the pairs' offsets 16%, their addition 6% and the index 7%. Valgrind counted 263
instructions of search for each update, and 112 for the offsets of about three pairs. g++ had vectorised those loops,
but badly.

Unless said otherwise, figures are ns of CPU time on an idle Zen 3 with AVX2, with the variants sharing one core at the
same time. Compare only those that stand together. All variants gave the same digests.

## What was tried, in turn

| | `spheres` | Of that, the search | `tumour` | `cortex` |
| --- | --- | --- | --- | --- |
| At the start (`8aa5f68`) | 109.7 | 22.0 | 219.0 | 157.9 |
| 1. Explicit vectors round the term, and a leaner row (`4fa4da2`) | 90.2 | 19.2 | 175.8 | 148.3 |
| 2. Wide rows, visited in [one loop](experiments/search/1-one-loop.patch); the term in three loops | 91.2 | 19.7 | 156.4 | 136.3 |
| **3. The visits in short loops** | 81.8 | 12.7 | 140.3 | |
| 4. As 3, with hits [peeled off](experiments/search/2-peeling.patch) a bit at a time | 82.4 | 13.6 | 145.5 | |

(`spheres` at side 72; `tumour` at side 48, growing in 30 steps; `cortex` at scale 0.08.)

**1. Offsets and addition** went from 21.5 and 7.5 ns to 7.1 each. Points are subtracted whole and transposed in
registers. Walls cost one branch, taken only if some pair spans half a period. One factor of 1, -1 or 0 both orients a
pair and drops it. Points and sums are now aligned: `malloc` had put every second one across two cache lines.

**2. Wide rows.** A row of cells one range wide filled under half of a vector, and every seeker visited five. Now rows
are widened until a visit nearly fills a vector: to about 1.4 ranges in `spheres`, and at most 3.5 where agents are
sparse. A seeker visits only the rows that it is near enough to. Cells are a quarter as long as they are wide, so a
visit covers little more than it must. Expecting 3, 4, 5.5 and 7 candidates in a visit gave 79.4, 77.8, 75.3 and 75.7.
The price is coarser codes, which let more strangers through to the exact test.

**3. Short loops.** Wide rows cut the search from 169 instructions to 125, and gained nothing in `spheres`. A visit was
one chain of dependent instructions, from the cell's start to the compressed hits, and a core overlaps few such chains.
So each link became a loop over some hundreds of visits: look up, test, sift, append. A visit that is too long for a
vector goes round again, where it used to cost a mispredicted branch. The same cure took the model's term from 4.7 ns to
2.9: roots first, then the user's function, then rounding.

This search also replaced the one for AVX-512, with a seeker in each lane. On a busy Zen 5 the two were level in
`spheres` (9.9 and 10.1 ns), and the new one was better in `cortex` (18.9 and 11.0), so one kernel now serves both.

**A wrong guess.** We had written that only the number of instructions counts. That holds while a core's other thread is
busy: on the busy Zen 5, variants 2 and 3 gave 113.3 and 112.6. On the idle Zen 3 they are a tenth apart.

## Pair lists kept across steps

[kept_pairs.cpp](experiments/search/kept_pairs.cpp) gives them their best case: one block of `spheres` in a closed box,
steps 100 to 200, with no ghosts and no arrivals, all in the cache. Listed pairs are sifted by their codes, and the list
is made anew when any agent has moved half the skin. Two runs on a busy Zen 5, with AVX2:

| | ns for each agent, to find candidates | Lists made in 100 steps | Pairs kept for each agent |
| --- | --- | --- | --- |
| Anew in every step, index included | 16.2, 18.8 | | |
| Skin 0.2 | 8.7, 10.5 | 7 | 4.4 |
| Skin 0.3 | 9.0, 10.8 | 4 | 5.0 |
| Skin 0.4 | 9.5, 11.6 | 3 | 5.9 |
| Skin 0.5 | 10.8, 13.0 | 2 | 6.9 |

So the most to be had is about 8 ns an agent, a good tenth of an update. Out of that would come matching each ghost to
its old place, patching for arrivals, and reading the list from main memory. With 16-bit indices it would take about 22
bytes an agent, of the 27 that the memory bar leaves. `cortex` needs a fresh index in every step anyway. We did not
build it into the engine.

## Lists of neighbours, a stretch at a time

In `cortex` each signal searched the segments by itself. A plain loop within one kind had a second mechanism, which
found each pair once for the whole block. One now serves both. When enough agents ask the same question, it is answered
for up to 256 of them with the search above, and a radix sort puts all their lists in order at once. In `cortex`, the
single searches and their sorting took 8.1 ns on Zen 5; afterwards 2.0 were left, and the stretches added 3 to 4.

For the plain loop this does twice the searching, and gains little or nothing. The first attempt took 168 for 140 on Zen
5: g++ copied each 28-byte result through the stack, and stalled on reading it back. The second sorts only indices, and
measures afterwards.

A model of our own, with a range that differs for every agent, then took 317 for 176 (Zen 5): choosing the rows' width
had become dear, and was done for each. An index now remembers the ranges that it serves, and a single short list is
sorted by ranks. That model now takes 187 for 202, and 818 for 1,243 when 17 times as dense. At 5 times as dense it is
still a little slower than it was: 338 for 325.

## What did not help

| Tried | `spheres`, 73.7 without | `cortex`, 115.9 without |
| --- | --- | --- |
| Scaling the pairs' indices with vectors beforehand | 73.9 | 116.7 |
| That, and [adding terms in four interleaved runs](experiments/search/3-scaled-indices.patch) | 74.8 | 116.8 |
| A counting sort that notes each agent's rank, and increments only once | 74.3 | 115.0 |
| Prefetching records 1,536 bytes ahead, in place of 3,072 | 74.0 | |
| ... 7,168 bytes ahead | 74.6 | 116.0 |
| ... or not at all | 80.9 | |

Blocks of 2,048, 4,096, 8,192 and 16,384 gave 85.2, 77.8, 74.6 and 74.8 in `spheres`. On Zen 5, cells half as long as
wide gave 71.2 for 70.2, and 32-bit offsets for a term's visible fields made no difference that we could tell from
noise.

## The result

From `8aa5f68` to `c72242d`, which also has the changes to [memory](memory.md) and to the rule's loop:

| | `cortex` | `tumour` | `jumpers` | `clustering` | `epidemic` | `plain_spheres` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 158.9 | 221.0 | 121.3 | 338.8 | 89.6 | 176.8 |
| After | 115.9 | 133.8 | 86.7 | 237.7 | 81.3 | 158.2 |

Against LAMMPS with its best skin, `spheres` is 2.7 times as fast on one core ([every
run](earlier-performance.md#against-lammps)). Its largest part is now the rule, at a fifth, which partly waits for its
records.
