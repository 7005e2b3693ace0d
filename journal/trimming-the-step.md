# Trimming the step: draws, pairs and unchanged lines

**The problem.** On a full machine an update of `cortex` moves about 410 bytes, which is 80% of what the memory can give. Its rule needs 253 of them.
`spheres` is bound by instructions instead, and pairs take 55 of its 95 ns. We aimed at 1.25 times for `cortex` and 1.5 for `spheres`, with the same digests.
**Both aims are missed by far.** What was built gives `spheres` 2 to 5%, and `cortex` nothing that we can measure.

**Method.** A quiet Zen 3 of 32 virtual cores, with AVX2. **No machine with AVX-512 was to be had,** so that path was neither profiled nor timed.
Variants took turns of 50 ms, by `bench/turns.py`, with seed 9241, and gave one digest. Six comparisons on one core ran side by side. Runs of 3 s have only 60 turns, and variants with the same code for AVX2 differed by up to 5% on one core.
Instructions are callgrind's, for an update of `spheres` at side 36 over 300 steps.

## What each change gains

Each row adds one change to the row above. Figures are speeds over the code before the first, and every trial is shown.

| Change | Instructions | `spheres`, side 72, one core | Mean | Side 120, 32 threads | Mean |
| --- | --- | --- | ---: | --- | ---: |
| 1. With AVX-512, a group's draws use vectors | The same with AVX2 | 0.96 1.00 1.01 0.99 0.98 1.03 | 0.99 | 1.00 0.98 1.00 | 0.99 |
| 2. Unchanged private lines are not written | +3 | 0.97 1.03 1.06 1.04 1.02 1.01 | 1.02 | 1.01 1.01 1.03 | 1.02 |
| 3. Draws go straight into cells, and a ready word skips the general path | About -20 | 0.96 1.03 1.07 1.02 1.02 1.05 | 1.02 | 1.06 1.04 1.05 | 1.05 |
| 4. One branch for all that is rare in a vector of pairs; dropped pairs no longer count as coincident | -8 | 0.97 1.03 1.07 1.00 1.03 1.05 | 1.03 | 1.06 1.09 1.05 | 1.06 |
| 5. A sum's address takes six instructions, and terms are not shuffled across a vector | -14 | 1.00 1.08 1.11 1.00 1.03 1.07 | 1.05 | 1.06 1.07 1.03 | 1.05 |
| *Dropped:* [measuring in three short loops](experiments/step_bytes/1-three-loops.patch) | | 0.97 1.06 1.07 1.00 1.02 1.05 | 1.03 | 1.03 1.08 1.04 | 1.05 |
| *Dropped:* [Philox with 32-bit lanes](experiments/step_bytes/2-word-in-each-lane.patch) | | 1.00 1.04 1.09 1.02 1.05 1.06 | 1.04 | 1.05 1.02 1.02 | 1.03 |

So only the third is clearly above the noise by itself, on 32 threads. The five together take the count from 527 instructions to 487.
The second cannot help `spheres`, whose one word always changes, so its row shows the noise. With all five, `jumpers` had 0.98, 1.06 and 1.04, `tumour` 1.00, 1.02 and 1.01, and `clustering` 1.02, 1.03 and 0.98.

**The first** mends a fault: the kernel wanted four vectors, which are 32 agents with AVX-512, and a group has 16. An earlier study on a Xeon had found 1.2 times for `spheres` from that alone.
The third has since replaced its code. The unit tests of the kernels passed for AVX-512 too, with clang's intermediate code lowered to AVX2 and 22 intrinsics written out by hand. That checks values, and not speed.

**The second** gave `cortex` 0.99, 1.00 and 1.01, at scale 9.6 to step 500 on 32 threads; an earlier study had 1.01. Few lines are unchanged: none at first, 3% in the middle of the run and 11% at its end, which is 6 bytes of 410.
Comparing cost `cortex` 10 instructions an update. Part of that was g++ reaching its limit of inlining, so that even the loaders called a lambda for each line; they are now flattened.
Only a streamed kind compares, since any other is still in the cache, and a batch stops after three groups in vain.

Together they add about 300 lines to the engine, and delete 150.

## Against 0.3.0

7e349c0e against 03559665, in turns, on the same kind of machine, with seed 70613 and equal digests. The nine comparisons on one core ran side by side. 7e349c0e also has everything else that changed since the release.

| Case | Seconds of 0.3.0 | Speed, in three trials | Aim |
| --- | --- | --- | ---: |
| `cortex`, scale 19.2, 32 threads | 41.8, 40.7, 39.6 | 1.00, 1.01, 1.00 | 1.25 |
| `cortex`, scale 9.6 to step 500, 32 nodes | 9.3, 8.7, 8.9 | **0.97, 0.95, 0.97** | 1.3, at scale 19.2 |
| `cortex`, scale 0.4, one core | 14.6, 13.5, 13.4 | 1.01, 0.98, 1.02 | 1.2 |
| `spheres`, side 120, one core, 100 steps | 17.2, 14.8, 14.6 | 1.04, 1.05, 1.08 | 1.5 |
| The same on 32 threads, 700 steps | 4.3, 4.4, 4.4 | 1.03, 1.02, 1.02 | 1.5 |
| `tumour`, one core, as are all below | 11.9, 11.3, 11.1 | 0.98, 1.00, 1.03 | 1.25 |
| `jumpers` | 13.8, 12.9, 12.8 | **0.98, 1.00, 0.98** | 1.25 |
| `clustering` | 13.2, 12.8, 12.3 | 1.04, 1.00, 0.98 | 1.25 |
| `network` | 20.6, 19.5, 19.4 | 1.01, 0.99, 1.02 | 1 |
| `epidemic` | 10.5, 10.3, 9.8 | **0.97, 0.97, 0.93** | 1 |
| `plain_spheres` | 11.4, 11.1, 10.8 | **0.98, 0.99, 0.95** | 1 |
| `plain_cortex` | 13.3, 12.1, 12.1 | **1.00, 0.96, 0.96** | 1 |

**Every aim for a gain is missed, and five cases are 2 to 4% slower by their medians.** We have not found why. Four of them have plain rules. `epidemic` has no pair sums, so of this entry's code it runs only the draws,
which are under 3% of its profile. In `jumpers` those took 3.4 ns against 3.2. So the cause probably lies in another change since the release. We suspect the new test of the count of draws in `Random::word`, which plain rules inline, but did not try without it.

The main job takes 129 ns of a virtual core for an update. Moving its 410 bytes takes 107 on such a machine, so it is at 83% of that roofline. The bytes were not counted again.

## Other losers

Processor time by samples, on a crowded machine, with the variants sharing one core. One trial each.

| Option | ns an update of `spheres` |
| --- | --- |
| [Prefetching positions and sums a tenth of a block ahead of the kept pairs](experiments/step_bytes/3-prefetch-along.patch), in place of reading positions through first | 86.0 against 85.8; without the foreign positions, 78.2 against 79.0 |
| [Adding terms 32 apart](experiments/step_bytes/4-terms-far-apart.patch), so that none waits for the last one's store | 8.9 against 9.0, in that loop. [Four apart](search-costs.md) had lost before |
| Blocks of 8,000 agents | 67.8 against 64.6. On the quiet machine, `cortex` with 7,500 had 0.96, 0.98 and 0.99 of its speed |

**Wrong guesses.** We took measuring for bound by latency, and adding by its chain of stores or by misses. Neither cure helped. We then took both for bound by their count of instructions, but 8% fewer gave 5%.
The profile is flat: measuring has 17% of `spheres`, adding 13%, the model 11%, draws 5%, and nothing else over 4%. Cheaper loops cannot give 1.5 times; only fewer pairs could.

## Not built

- **Holding constant visible fields once.** A stand-in measured 1.04 to 1.07 for `cortex`. Plain rules, terms, ghosts and the codec all read a row as one struct, so it changes the plug-in's interface and the frames.
  Skipping lines cannot stand in for it, since each line of rows also holds fields that change in every step. So an update still moves about 410 bytes, and a node holds as much as before.
- **Fusing the passes over tiles.** It was [tried later](fused-step.md).
- **Sums without a table of pages.** In a stand-alone loop a pair's two additions took 2.5 ns, and 1.5 without the lookup. If a block's pages lay in a few runs, vectors could work out the places. That is about 4% of `spheres`.
- **`clustering`'s gradients** are read one agent at a time, and take 13% of its step.

## On separate machines

**The question,** written before the machines were asked for. Against 0.3.0, 32 local nodes had 0.95 to 0.97 of their speed, for no reason that we could find, and local nodes share their cores and caches.
Is the main job slower on separate machines too? And does it keep its digest there, where the changed kernels run with AVX-512? The smallest cluster for which we have earlier figures is 16 machines of 8 cores, at scale 205.

The two versions ran in turn on the same 16, with seed 42. All six runs ended with `dc06a446`.

| | Seconds | The mean machine's computing |
| --- | --- | --- |
| 0.3.0 | 104.5, 118.6, 100.4 | 82.5, 86.2, 79.5 |
| 8f6008ef | 107.7, 108.0, 112.7 | 83.0, 82.4, 83.0 |

The medians differ by 3%, again for the worse, but 0.3.0's own runs differ by 18%, and the computing is the same. So the first question stays open at that size of effect.
**So does the second:** none of the 16 had AVX-512. The changed kernels [later passed on machines that have it](lost-machines-on-64.md).
