# What slows a step when all cores are busy

**The problem.** An update of `cortex` costs over twice as much on 32 busy cores as on one, and 32 nodes wait for a tenth of the job. We took the first for memory's bandwidth,
and meant to step each block several times while it is in the cache. For the second, [a replay](where-nodes-wait.md) had promised up to 7% from a thin ring of blocks.

All times are from a quiet Zen 3 of 32 virtual cores, at scale 19.2, with the variants in turn. The runs of one table had one digest.

## It is mostly the cores

`spheres` with 2,000 agents needs no main memory. 8,000 steps took 1.61 s alone, 2.01 in the median of 16 copies at once (1.78 to 2.77), and 2.62 in that of 32 (1.88 to 3.04). One trial.
So a factor of 1.6 comes from virtual cores that share real ones, or their clock. That leaves about 1.3 for memory, which is the most that any use of the cache could win back.

## A wavefront: reckoned, and not built

A segment's step touches about 240 bytes: two generations of its position and visible fields (128), its hot words (about 84), links and pairs. It moves about 370 to and from memory.

A block can take a second step only when all its neighbours have taken the first. If a cube of n by n by n blocks is in the cache, and is shifted by one block for each step, ((n - 1) / n)^3 of the steps find their block there.

| Cache | Agents | Blocks | Steps from the cache |
| --- | ---: | --- | ---: |
| L2, 512 kB, for two threads | 1,000 each | less than one | 0 |
| A node's sixteenth of L3, 2 MB | 8,000 | 8 of 1,000 | 12% |
| All 32 MB, with 16 threads in one front | 130,000 | 27 of 4,800 | 30% |

The last would gain 7% at best, if 16 of those 27 blocks were always ready. But blocks of that size lose 29% on threads, as the next table shows. A front of pages within a block has the same geometry.

## Blocks and queues

Seconds for steps 769 to 832, from a saved state.

| | 32 threads | 32 nodes |
| --- | --- | --- |
| Blocks of about 13,000, as they are | 7.05, 7.01, 6.87 | 10.46, 10.52, 10.09 |
| Of 4,500 | 9.30, 9.03, 8.74 | 10.12, 10.65, 10.02 |
| A thread takes its own jobs before more urgent ones | 6.90, 7.12, 6.77 | |
| A ring, twice as thick as the reach | | 9.58, 9.03, 9.52 |

**We believed that last row,** and built the ring properly ([the patch](experiments/ring_of_blocks.patch)). But those runs had also moved their cuts twice, and the first row's three times. From a seed, to step 640:

| 32 nodes | Seconds | Waiting, % |
| --- | --- | --- |
| As it is | 27.6, 25.8, 25.6 | 11, 14, 12 |
| A ring, a little thicker than the reach | 28.5, 25.5, 26.7 | 13, 12, 11 |
| Blocks of 26,000 | 27.7, 24.9, 26.1 | 13, 13, 12 |

`cortex`'s reach is 32, which is two voxels of its grid, and not the 10 of its radius and move. Regions are about 270 by 540, so the ring holds 43% of one, where the replay's gain needed 22%.
`clump` on 8 nodes took 17.2, 16.5 and 17.1 s with the ring, 18.9, 16.4 and 18.2 without, and 17.1, 18.0 and 17.3 at ae355da.
The ring may pay with larger regions on separate machines, which cannot take turns on their cores. That was not tried, and nor were cuts that move only in states with a sort.

## Small pages

Prefetching the next block's positions gained nothing, though we took first touches of them for a large cost. That made us look at the mappings: `cortex` with 300,000 agents had 4 MB of its 48 MB of shared columns on huge pages.
A column's mapping ended within a huge page, so that part got small pages, and kept them when the column grew by its quarter. Mappings now end with a huge page, and all are huge.

Seconds of user time on a busy Zen 5 with AVX2, both builds on one core at once.

| Change | Model | Before | After |
| --- | --- | --- | --- |
| **Whole huge pages** | `cortex`, scale 0.25, 700 steps | 4.46, 4.58 | 4.22, 4.30 |
| | `plain_spheres` | 3.87, 3.21 | 3.79, 3.12 |
| | `epidemic` | 4.78, 4.94 | 4.72, 4.83 |
| Rules prefetch the next page, and the positions that their moves will write (on small pages) | `cortex`; `plain_spheres`; `epidemic` | 5.30; 3.52; 3.48 | 5.31; 3.45; 3.38 |
| They prefetch the next block instead (on small pages, and no better on huge ones; [not kept](experiments/prefetch_next_block.patch)) | The same | 3.46; 3.57; 5.69 | 3.65; 3.62; 5.78 |

It costs about 1 MB for each large column. The columns of 32 threads are so large that they should have had mostly huge pages before.
Memory that is given back breaks its huge pages up for good. That now happens only when a sixth of a kind's pages are free, which is more than a regular sort frees.
Half of `epidemic`'s columns are still on small pages, probably since blocks are cut while it is populated.

## Sorts

| Change | Its own gain |
| --- | --- |
| A block is cut or joined without a sort. Its heirs keep its order, and only its neighbours forget their outward links | Not timed alone. In a growing tissue some block changes at nearly every plan, so the whole node had sorted at least every 32 steps. That would have undone [the longer periods](kept-pairs.md) |
| Columns are sorted in place, through a scratch table that is read and written in order | **None:** the copies were 2.75% of a profile before, and 2.85% after. We had blamed the cache lines, one for each of an agent's hot words, but it was the instructions |
| And four agents are transposed at a time | Not timed alone. Moving the hot words took 2.2 times as long as moving the visible columns, ids and positions, and now 1.3 times. With the longer periods, both together are 0.75% of a profile, from 2.4% |
