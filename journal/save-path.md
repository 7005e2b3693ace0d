# The save path

*The figures were recorded in 7c67988, de85c53, 170436b, a29c5a1 and 69e070f, and none is of later code.*

**The problem.** A node of one core holds 530 MB. Each byte that it sends and receives costs about 5 ns of
the core that steps, so the second copy alone takes 2.4-4 s, and a save every 120 s may take 6 s in all. It
must not double any step's time either, nor need memory beyond the one copy of the state.

**What was built.** Parcels are digested and checksummed in the background, cut into aligned chunks, and
sent to two holders, of which one is the node itself. A holder writes each chunk as it comes, past the page
cache. At most 16 chunks are on their way, and each parcel is freed once it is in a chunk. The pace was
48 MB/s at first, which at 7 ns a byte is a third of the core; [save-interval.md](save-interval.md) tells why it
now follows the time until the next save. It is dropped when steps are waiting for the save.

The node's own disk is reached by the same messages as any other. That costs a copy and two checksums, and
means that a full or stuck own disk is no special case.

All figures are processor time on one core of a shared machine that was very busy (load 60-160 on 32 cores),
over loopback, from `experiments/save_path.cpp` and `experiments/save_compression.cpp`.

## Compression does not pay on `cortex`

I expected records of small floats, counters and repeated ids to shrink well, and better once shuffled.
Measured on the parcels of `cortex` at step 1,000 (298,025 agents, 72 MB) and of `spheres` (116 MB):

| | `cortex`: size | ns/B | With 5 ns/B sent | `spheres`: size | ns/B |
| --- | --- | --- | --- | --- | --- |
| Raw | 1 | 0 | 5.0 | 1 | 0 |
| LZ4 | 0.60 | 2.19 | 5.2 | 0.98 | 0.46 |
| LZ4, acceleration 8 | 0.65 | 1.48 | 4.7 | 0.99 | 0.33 |
| zstd, level -1 | 0.51 | 2.98 | 5.5 | 0.96 | 0.75 |
| zstd, level 1 | 0.49 | 3.84 | 6.3 | 0.96 | 2.39 |
| Bytes shuffled, LZ4 | 0.72 | 2.66 | 6.3 | 0.96 | 1.60 |
| Words shuffled, LZ4 | 0.67 | 2.17 | 5.5 | 0.96 | 0.90 |

The third column is computed. At best it breaks even on the slow network, and it loses on any faster one.
Shuffling made it worse. My guess is that it breaks up the 16-byte ids and the arrays that a segment shares
with its neighbours, which are what LZ4 finds.

So a parcel is compressed only if 8 KB from its middle shrink below half, as grids of zeros and fields left
at their defaults do. By that test the saves of `cortex` and `spheres` keep their size, to within 1%.
This was [later changed](save-cost.md): `cortex` is compressed after all.

## Page faults cost more than hashing

A profile of the first version, with chunks of 1 MiB, had the kernel's zeroing of fresh pages on top (24%,
the experiment's own set-up included). It then got worse: the engine came to have the allocator map everything
from 256 KiB up, so that a state's memory really goes back to the system. Every chunk was now mapped, faulted in and unmapped: twice by its sender and once by its
holder. Four alternating runs each, in ns for each byte saved, with both copies and the digest:

| Chunk | Save | Restore |
| --- | --- | --- |
| 1 MiB | 3.65, 3.43, 3.63, 4.34 | 1.79, 1.53, 1.55, 1.98 |
| 240 KiB | 3.21, 1.99, 2.04, 2.05 | 1.41, 1.85, 1.40, 1.75 |
| 240 KiB, with TLS (one run) | 3.58 | 2.46 |

Letting xxHash choose its vector instructions at run time had taken a save from 2.96-3.45 to 2.65-2.92,
measured before that allocator setting. Checking and digesting a parcel takes 72 ns for an agent of
`spheres` and 100 ns for one of `cortex`, from memory that is not in the cache. I had hoped for 15. It is
0.15-0.2 s a save, so I left it.

## Two syncs, not one

The coordinator learns who holds what from each node's list of its own files. With one sync at the end, a
power cut can keep a file's last block and lose one in the middle, and that file would be listed as a
copy. Reading every file at start-up would cost seconds. So the index is written only after the rest is
synced, and a sound index proves a whole file.

## A slow disk looked dead

At first a holder was given up after 8 s without an answer. The test with every disk 400 times slower then
failed the save, and would have failed every later one: the last request waits for two syncs behind a queue
of writes. A longer wait would make every real failure cost more. Now a holder whose disk is finishing
operations, anyone's, says so to those who wait. A stuck disk stays silent, and is passed over as before.

## In the whole program

One run each, on the same busy machine, with `spheres` at side 150 (3.9 million agents, 1.05 GB a save):

| | Seconds | Largest process |
| --- | --- | --- |
| A save on two nodes, beside the steps (mean of three; the last is hurried) | 7.1 | 1,120 MiB |
| Of which the steps stand still, for the copy in memory | 0.21 | |
| `halo resume` on three nodes: start, restore, one step and a save | 3.2 | 737 MiB |
| `halo verify`, both copies | 3.7 | 113 MiB |
| `halo archive` | 1.1 | 49 MiB |
| `halo export` on 8 threads, as HDF5, VTKHDF and CSV | 1.9, 1.8, 6.4 | 270 MiB |

The copy in memory takes as long as a step (0.22 s), so it doubles that one step. [save-cost.md](save-cost.md)
tells how that was mended.

## Not tried

Saving only the columns that changed. It would make a save depend on older ones, on holders that may be
gone and under layouts that have moved. In `spheres` every private word changes within 56 steps anyway.
