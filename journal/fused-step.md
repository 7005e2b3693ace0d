# The fused step: tiles within a block

**The problem.** On a full machine an update of `cortex` moves about 400 bytes, of which its rule needs 253, and [cheaper loops gave it nothing](trimming-the-step.md).
A block does not stay in the cache from its pairs to its rules. We hoped for 1.25 times from touching each agent once in a step, or once in two steps.
**That is missed.** Fusing pairs with the rule wins a little, and is built. Two steps of a tile lose.

**Method.** A quiet Zen 3 of 32 virtual cores, with AVX2, on a host with other tenants. Variants took turns of 50 ms, by `bench/turns.py`, and gave one digest.
Bytes and instructions are callgrind's, with a simulated cache of 1 MB, for steps without a sort between 730 and 752, at scale 0.25.

## The stand-alone trial

[tiles.cpp](experiments/fused_step/tiles.cpp) steps the segments of a real state, with the engine's columns, their real links and pairs, and nearly their rule. Each of 32 threads has 530,000.
It has no births, no search, no jobs and no faces, so it shows the most that tiles of 256 can give. Its three orders give the same bits.

| ns an update, in three trials | Pairs of a block, then its rules | Pairs and rule of each tile | Two steps of each tile |
| --- | --- | --- | --- |
| The segments alone | 82.3, 79.9, 71.7 | **77.1, 76.7, 69.4** | 91.1, 90.0, 80.3 |
| With 250 more instructions, for the rest of an update | 81.7, 81.9, 79.6 | **77.1, 76.6, 75.5** | 88.1, 87.4, 85.9 |
| The same, if a tile waits only for those that it really reads; one trial | 86.8 | 81.6 | 94.2 |
| The same as the second, swept in wider columns; one trial | 87.7 | 83.3 | 97.0 |

**Fusing gains 3 to 7% of the segments' time.** The 250 instructions cost nothing, so this program is bound by memory alone.

**Two steps lose 7 to 13%.** A tile's second step needs the first of all tiles round it. Only 24% of second steps come within 32 tiles, or 2 MB, of their first; in four other widths of column it was 4 to 23%.
Knowing exactly who reads whom gives 26%, so the radius is not to blame. And a state that is soon read cannot be streamed past the caches, which costs 64 bytes for each step that was not near its partner.
Streaming just those might win the loss back. But only one step in eight would come from the cache, for a new stepper. We did not try it.

## In the engine

| Change | Bytes | `cortex`, scale 19.2 to step 560, 32 threads | `spheres`, side 120 |
| --- | ---: | --- | --- |
| Before | 393 | 15.06 s, 13.39 s | 2.88 s, 2.65 s |
| 1. **The kept pairs of 8 pages are added just before their rules** | | 1.007, 1.011 | 0.98, 0.98 |
| 2. **Slabs and lists of anchored agents grow in larger steps**, on top of 1 | About 360 with both | 1.007, 1.030 | 1.01, 0.98 |
| 3. **Hot words are asked for during the rule**, and not in one burst, on top of 2 | The same | 1.012, 1.004 | |

Each figure is the speed over the row above, in two trials. A trial's noise is about 1%, so none of the three is proven by itself. `spheres` has 4.7 pairs an agent, and ordering them cost more than it spared.
So a block with more than one pair for each agent has one tile, as before.

| All three together, against df787bee | Seconds before | Speed, in three trials | Aim |
| --- | --- | --- | ---: |
| `cortex`, scale 19.2, 1,000 steps, 32 threads | 44.0, 39.1, 44.2 | **1.033, 1.028, 1.025** | 1.25 |
| Scale 9.6 to step 500, 32 nodes | 8.8, 8.8, 9.2 | 0.999, 0.980, 1.005 | 1.3 |
| Scale 0.2 to step 800, one core | 4.2, 4.9, 4.9 | **0.90, 0.93,** 1.02 | 1.2 |
| `spheres`, side 120, 32 threads | 2.8, 3.0, 2.9 | 1.004, 1.015, 0.991 | 1.5 |

The runs on one core were too short: eight other models, which these changes hardly touch, had from 0.91 to 1.11. So `cortex` ran again on a crowded machine, sharing one core with a7e07743.
It took 4.56, 4.77 and 4.87 s of user time, against 4.52, 4.82 and 4.90. The main job takes 114 to 129 ns an update. Moving 375 bytes, with the sorts, would take about 98, so it is near 80% of its roofline.
Blocks of 22,000 agents, where the threads have enough of them, had 0.999 of the speed in one trial.

| Losers, in the first two trials | Speed |
| --- | --- |
| Tiles of 2 pages, against 8 | 0.991, 0.993 |
| The same, with the rule prefetching the whole next tile | 0.996, 1.001 |
| Not comparing private lines before they are stored | 0.996, 0.993 |
| Blocks of 40,000 agents, from the first step on | 0.89, 0.91 |
| 40 idle instructions more for each agent, to learn what they cost | 0.986, 0.970 |

[The switches](experiments/fused_step/switches.patch) are kept. By the last row, a tenth fewer instructions would give 2%. We had found about 15 to spare, in six loops, and left them.

**Wrong guess.** From the narrow rows we took 6 bytes for 1% of the time, and so expected 6% from the first two changes. The simulated cache is private and small. The real one is shared, and probably kept more than we thought.

The search of fast agents is not fused: its index is of the whole block, and costs 8 bytes. The marks were already made from each page while it is cached.

## Holding constant fields once: not built

A plug-in finds a row by its slot and the size of its struct, so the engine cannot take `neuron` out of the rows by itself. A stand-in had gained 4 to 7%, but it changed the model.
The engine would gain less. Extents and subpopulations are plain functions of a whole row, and run for every agent in every step. Nothing tells which fields they read, so each row would be put together for them, and `neuron` read after all.
That leaves 20 bytes of writing, for more instructions. Tracing those two functions as rules are traced would have to come first. So a node holds as much as before, and halos are as large.

## The models that seemed slower than 0.3.0

[Five cases had been 2 to 4% slower](trimming-the-step.md#against-030). Four were counted and timed again on one core, before the changes above.

| | Instructions, over 0.3.0's | Speed, in two trials | A second copy of 0.3.0 |
| --- | ---: | --- | --- |
| `epidemic` | 1.002 | 0.974, 0.940 | 1.002, 0.998 |
| `plain_spheres` | 0.996 | 1.013, 1.021 | 1.002, 1.044 |
| `jumpers` | 0.968 | 1.009, 1.040 | 0.999, 1.020 |
| `plain_cortex` | 0.995 | 1.028, 1.002 | 1.029, 1.015 |

Only `epidemic` may be slower; with change 2 it had 1.018 and 0.973. The compiler's options have not changed. The test of the count of draws costs it 12 million of its rule's 405 million instructions.
Moving it [behind the test for the first four words](experiments/fused_step/draw-count.patch) spares 7 of those, and moving it out of line 2. That is half a percent of an update, and was not taken.
32 nodes were not compared with 0.3.0 again.

**Against 0.3.0,** with everything else that has changed up to 34a2929e, logs included; on a quiet machine, in turn, with seed 5521 and equal digests. `cortex` at scale 19.2 on 32 threads took 39.2, 41.0 and 36.9 s, against 41.5, 41.8 and 37.8.
On 32 nodes, at scale 9.6 to step 700, it took 14.8, 14.8 and 14.1, against 14.8, 15.2 and 14.9. No pair is slower, but both gains lie within 0.3.0's own range.
