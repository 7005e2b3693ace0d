# What does not shrink with the step

**The problem.** The main job's step was about to be halved again, so all else would count double. The aims, against that step: saving at most 6% of the job, and the codec at most 8% of a step.

## The account

One profile of the whole machine: 32 nodes on a Zen 3, scale 19.2, with the first two changes below. Its host was busy, and the job took 103 s in place of 57, so the kernel's share is too high.

| Share of all cores | % |
| --- | ---: |
| The step | 71 |
| Idle | 13.8 |
| The ghosts' codec itself | 3.6 |
| Showing ghosts to the search, delivering migrants, and the rest that a run counts as `codec`, which was 6.1% of a step | 1.5 |
| Four captures, and the sampled ones | 1.1 |
| Writing, reading back, checksums and encryption of their copies | 0.7 |
| The loops, of which the kernel has 1.5 | 2.3 |
| The kernel under the compute threads: interrupts and wake-ups, and under 1 for sockets | 4.3 |
| [Turns on the cores](where-nodes-wait.md); watchdogs; etcd | 0.7; 0.3; 0.1 |

The first and fourth rows are by difference. Outside the steps the job takes 1.5 s. In a run of two steps on another machine, 0.75 s pass before an epoch begins, in five parts of about equal length, and ending takes 0.09.
The rest is the last save's 2.6 GB, on one disk that takes 2 GB/s. So saving is about 3% of a job of 57 s, and would be about 5% of one half as long; the interval holds the periodic saves at a fixed share.

## What gained

I had suspected the captures' copies and the raw margins. The largest waste was the allocator. Each step grows and frees thousands of small arrays, by an eighth at a time, and each visit to the heap
walked two red-black trees that a block's step had pushed out of the caches.

| Change | Before | After |
| --- | --- | --- |
| [Each thread keeps freed arrays](../src/base/size_classes.hpp) of up to 64 KiB, in four sizes for each power of two | 2.7% of the samples in the heaps' trees | 0.5% |
| A load report prefetches its sample, and finds a patch's bins once | 0.9% | 0.35% |
| `ranges::copy` from constant bytes is a loop over single bytes with g++ 12. It was in the ghosts' decoder, the sockets' reader and the sealing of records | 287 instructions a ghost | 273 |

The first two rows compare profiles of four nodes on a Zen 5 with the one above, without its idle time. In turns on the Zen 3, the first two together, with [memory on credit](memory-on-credit.md), in ms of the mean node's computing a step:

| | Before | After |
| --- | --- | --- |
| `cortex`, 32 nodes, 60 steps from step 1,000 | 146, 122, 93 | 135, 100, 89 |
| `tumour`, 27 nodes | 17.2, 13.8, 13.9 | 12.6, 12.5, 11.7 |
| `jumpers`, 27 nodes | 27.6, 24.3, 20.1 | 17.8, 26.8, 20.3 |

The host grew quieter from run to run, and the new version ran second. So these do not establish a gain; only the profiles do.

## What lost

The codec, replaying `cortex`'s ghosts under callgrind with AVX2. All variants wrote the same 2.60 bytes a ghost. Each would have spared under 0.2% of the job.

| Instructions a ghost | |
| --- | ---: |
| As it is: 68 to pack bits, 58 to unpack, 50 to choose codes, 48 to add to rows, 41 to subtract them | 273 |
| [Rows whose slots follow each other are not looked up](experiments/ghost_codec/consecutive_rows.patch), and only the receiver prefetches. The compiler spills what that saves | 267 |
| Short fields are joined in 32-bit lanes first | 261 |

Reckoned, and not built:

| Option | Why not |
| --- | --- |
| Raw frames, or plain differences, between nodes of one machine | A byte costs about 4 cycles even there, in encryption, checksums and copies. The 28 to 60 bytes cost what coding does, as [raw frames showed](ghost-columns.md#in-the-engine) |
| Coding the grid's margin, migrants and deposits | They are 1.5 bytes for each ghost. Halving that would spare 10 ns a ghost on a rented network, about 1% of a step there, and nothing on one machine |
| A shorter reach for each field | It would halve `cortex`'s ghosts, and is the one large gain left. But it needs a model's promise about its links and searches |
| Capturing straight from the columns | A capture takes 2,750 instructions an agent after its copy to records: 1,080 to write codes, 680 for the digest, 520 to choose codes, and 245 to make rows of words. Without both copies the job would gain 0.3% |

## Models whose agents all move

The aim was 1.8 times ae355da on 27 nodes. At side 72, for 250 steps, in turns, with equal digests. The machine had a load of 100, so these are seconds of user time in all processes, and leave waiting out.

| | ae355da | Now | By medians |
| --- | --- | --- | ---: |
| `tumour` | 30.9, 30.2, 33.0 | 27.0, 25.0, 28.0 | 1.14 |
| `jumpers` | 42.5, 36.2, 37.8 | 28.8, 34.1, 31.4 | 1.20 |

Such nodes are small, with 17,000 agents. With 70,000 the search, the pair term and the rule lead a flat profile, and the codec takes 12 and 7% as long as they do. At side 120 on the Zen 3, `jumpers` waits
for two fifths of a step, since far moves make each step a barrier. **The aim is not shown, and is probably missed.**
