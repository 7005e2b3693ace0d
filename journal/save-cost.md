# What a save costs, stage by stage

*The figures were recorded in 69e070f, 59287f6 and 7b4f214, and none is of later code.*

**The problem.** Saving should cost at most 5% of the time, and no step more than twice the median. The first could
not be told from the noise, and the second was missed when saves were frequent. The main job also spent 3.1 s of 92
outside its steps, most of it on the last save, which no step hides.

Unless said otherwise, figures are from a busy virtual machine (Zen 5, load 15 to 60 on 32 cores), on two nodes of
2 million spheres and two cores. Such a node saves 523 MB.

## The budget

From `perf record`, in ns of processor time for each byte saved, with both copies, and a save every 20 steps. The
loop's figures include the halos.

| Thread | Before | After | Of which, after |
| --- | --- | --- | --- |
| Compute: the copy in memory | 0.87 | about 0.7 | Mostly fresh pages; see below |
| Background | 0.30 | 0.27 | Digest 0.18, checksum 0.04, the parcel's checks 0.02 |
| Loop | 1.76 | 1.67 | Sockets 0.59, freeing the copy 0.32, copying chunks 0.16, their checksums 0.14 |
| Disk | 1.13 | 0.58 | Writing 0.29, copying to aligned memory 0.11 |

I had expected the digest and the checksums to matter. They are a ninth of it, so they stay as they are, each in
its own pass. The kernel is most of the cost.

The main job had 0.53 s before its first step, 0.3 to 0.5 s of copying for its first three saves, 2 s for the last save, and
0.1 to 0.2 s from there to the exit.

## The last save waited for the disk

Eight writers on an idle machine got 1.5 to 2.0 GB/s in writes of 240 KiB, 2.1 to 3.2 in writes of 1 MiB, and 2.4 to 3.4
in writes of 4 MiB. `fallocate` changed nothing. Larger chunks would be [mapped anew each time](save-path.md), so
`RealDisk` joins the writes that queue up for a file, up to 2 MiB, while it copies them to aligned memory.

Compression had been [judged](save-path.md) by processor time against a network of 5 ns a byte. But real machines took 13
to 17, and a last save waits for two disks while its cores idle. `cortex` shrinks to 0.62 at 815 MB/s; LZ4's faster
settings gave 0.64 at 975, and 0.69 at 1,100. A parcel is now compressed if its sample shrinks by a quarter. `spheres`
still is not. One thread would then hold up a node of many, so all threads prepare a hurried save.

Seconds for the last save, on 8 nodes of an idle machine (Zen 3), with the versions in turn:

| | `cortex`, 8.1 million agents | `spheres`, 16 million |
| --- | --- | --- |
| Before | 1.92, 1.94, 2.07, 2.08, 2.17 | 9.3, 9.1, 9.3 |
| Writes joined | 1.25, 1.20, 1.58, 1.32, 1.70, 1.35 | 2.9, 7.3, 7.4 |
| And compressed | 0.85, 0.92, 0.90, 0.97, 0.92, 1.13 | |

I do not know why `spheres` was fast only once. It writes 8.4 GB, and the disk is virtual. Compressing cost about 2 s
more of user time for each 2 GB. On one node of six threads, a last save of `cortex` went from 0.57 and 0.52 s to 0.31 and
0.32. On a real network the gain is reckoned, not measured.

## The slow step was page faults

[save_pages.cpp](experiments/save_pages.cpp), in ns a byte, over eight rounds:

| The copy's memory | To copy | To free |
| --- | --- | --- |
| Fresh pages | 0.54 to 0.96 | 0.11 to 0.21 |
| The same with `MADV_POPULATE_WRITE` | 0.49 to 0.83 | 0.13 to 0.23 |
| Huge pages, in two rounds of four with no rest | 0.14, 0.19 | 0.02 |
| Huge pages, in the other two, and always after a rest of 5 s | 1.8 to 3.5 | 0.02 |
| A pool that is kept | 0.09 to 0.19 | 0 |

Huge pages were the plan, and lost. This virtual machine reports large free areas to its host, and we take it that the
host must then supply them again. By default saves are at least 10 s apart. A pool would spare 0.3 s a save, but holds
590 bytes an agent for ever, where the aim is 350 between saves.

Nodes learn of a save some steps ahead. So each of those steps now gets a share of the pages, and the saved step only
copies. It is no less work, and the peak went from 589 to 594 bytes an agent. With a save every 55 steps, p50 and p99
went from 156 and 549 ms to 179 and 292. My first version rounded each agent up to eight bytes, and peaked at 598.

The table also bounds two designs that I did not build. Copying each block just before it is next stepped, or stepping
from one buffer into another, could spare at most the pool's row, 0.05 to 0.1 s a save. Having no copy at all means that no
step is made until the disks have everything, since every record changes in every step.

## A slow save cost more than a fast one

At the default interval a save is spread over 47 s, and took 2.9 s of processor time where the budget says 1.7. Each
chunk woke the loop, the disk's thread and the disk on its own, with cold caches. Chunks now go in bursts of eight, whose
writes are joined. Over 53 s with one save, the disk's thread went from 1.00 s to 0.35, and the loop from 2.1 to 1.6. A
burst is 2 MB, or about 30 ms of a core on the real machines. That should hide behind a step's interior; it has not been
tried there.

## Measuring it

Two runs, one with saves and one without, differ by more than saving costs. `bench/costs.py saves` makes one run,
with each node pinned to a core, and sets each save's stretch against the stretches before and after it. By the clock
that is still noisy, since the cores' speed drifts. So it also compares the share of the time in which the compute thread
ran, which does not depend on the speed. That misses only what a save does to the steps' caches.

| | Interval | By the clock | By that share | In processor time | p99 over p50 |
| --- | --- | --- | --- | --- | --- |
| Before | 105 s | 3.1% | 3.1% | 2.9% | 1.30 |
| All but the bursts | 118 s | 0.3% | 2.9% | 2.5% | 1.42 |
| Now | 105 s | -2.1% | 1.4% | 1.4% | 1.70 |

Each is one run of five saves. So on one machine the aim had been met all along, and the cost has since halved. The
step became faster between the rows too, from 169 ms to 112 at the median.

With a save every 55 steps (`bench/costs.py save_often`), p99 was 3.82 times the median before, and is now
1.90, 2.18, 2.32. Two of three still miss the aim. Getting the pages adds 60 ms or so to each of five steps, and such a
save needs about 1.5 s of the core within 2 to 3 s. Both nearly double a step of 100 ms, so mending one would not do.

## What did not help

**Saving only what changed.** Of the 8.1 million agents of `cortex` at step 1,010, 75% were there at step 750, and none
of them is unchanged ([save_changes.cpp](experiments/save_changes.cpp)). So no block could be left out. 55% of all words
are unchanged, so a perfect difference would be 0.45 of the state where LZ4 gives 0.62. For that a node would have to keep
the old state, and a save would depend on older ones. Dropping words that are zero or repeat the last record would
leave 0.72.

**Cutting blocks before their agents come** ([the patch](experiments/blocks_cut_ahead.patch)). The first state of
`spheres` takes 1.7 s, and a profile gave half of that to page faults, since blocks fill up, are cut and are copied. It
took a run of one step from 811,000 faults to 756,000, and to 718,000 with the plots in Morton order; a restore went
from 1,031,000 to 974,000. That is about 0.1 s a node, and was lost in the noise.

## What is left

The main job's start is 0.5 s: 0.1 each for starting processes, etcd, the last nodes to find the coordinator, and the first
state. On real machines the network's 13 to 17 ns a byte outweigh all of the above, and nothing here helps a state
that does not compress.
