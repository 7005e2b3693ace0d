# Memory: what a line costs, and where arrays live

*The figures were recorded in c72242d, and none is of later code.*

**The problem.** A quarter of a `cortex` step went on copying: a block's columns into the thread's scratch, rims out, and
ghosts in. We took these loops for slow code, and cut their instructions by about half. The step gained 4% (231, 216, 168 ns
an update before, and 219, 210, 161 after, together with the changes round the rule). The profile then had all their time on loads.

So we measured the machine, a virtual one on a Zen 5 ([memory_costs.cpp](experiments/memory_costs.cpp), two rounds):

| | Small pages | Huge pages |
| --- | --- | --- |
| A cache line, streamed | 4.5-4.8 ns | 3.4-3.8 ns |
| A line of a whole page, pages in random order | 16 ns | 12 ns |
| One line, on a page not seen lately | 550-570 ns | 330-360 ns |

A segment touches about eight lines in a step. A block reads about a hundred tables of ghosts, each of a page or less, so
they are of the second sort.

All figures below are ns of CPU time per update, held to AVX2, with the variants sharing one core at the same time, on
three or four cores. The machine was busy: compare only figures in one column.

## Prefetching the next block did nothing

The search uses no memory, and the rule little. It seemed that the next block could come meanwhile for free.

| | | | |
| --- | --- | --- | --- |
| As it was | 149.4 | 162.5 | 255.0 |
| [Four lines with each rule](experiments/prefetch_in_rule.patch) | 148.1 | 160.6 | 257.5 |
| As it was | 137.6 | 131.4 | 148.0 |
| [Two lines with each seeker](experiments/prefetch_in_search.patch) | 136.5 | 131.7 | 147.9 |

The copying did get about twice as fast, and the loop that prefetched slowed by as much. With huge pages it was the same.
Here a prefetch is not free: fewer lines help, and earlier lines do not.

Nor did it help `spheres` to prefetch just the two lines of a record that its rule touches (68.9, 65.7, 64.7, 104.1 with all four;
68.6, 63.2, 64.4, 104.5 with two; 74.4, 70.0, 68.6, 110.8 with none).

## Huge pages, for all but the largest arrays

An earlier trial had found huge pages 4% *slower* ([bottlenecks.md](bottlenecks.md)). We do not know why: this time they won on every core.

| Huge pages for | `cortex` | | | | `spheres` | | | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 145.3 | 152.5 | 137.6 | 154.1 | 87.7 | 94.2 | 90.1 | 89.9 |
| **Arrays up to 256 KiB** | 137.1 | 147.7 | 132.2 | 146.2 | | | | |
| Everything | 135.5 | 145.4 | 130.9 | 144.6 | 76.9 | 84.8 | 81.5 | 80.0 |

Those used glibc's own switch, which only the environment can set. So arrays now come
from one reserved range, best fit first. We tried it with the records in it too, which are the only large arrays of a block:

| Largest array in the range | Peak bytes an agent, `spheres` | `cortex` | Seconds to copy 2 million agents for a save |
| --- | --- | --- | --- |
| **256 KiB** | 312 | 419 | 0.32 |
| 4 MiB | 423 | 452 | 0.88 |

When every block's records grow by an eighth, each leaves a hole that none of them fits. And a fresh huge page costs a virtual
machine more per byte than small ones. So records stay mapped one by one, and `spheres` goes without most of its 11%.

## Weighed, and not built

- **Two sets of columns in place of rims.** By count it moves as many bytes (297 against 305 an agent).
- **A second tier of rim**, for rows deeper than anyone usually looks. Half of the rows that are read are rejected, but
  all must still be written. We estimated 2-3%.
- **Records in chunks of one size**, which would leave no holes. Every reader of a column would have to change.
