# What a restore waits for

**The problem.** 19 million agents took 4.2 s to restore on 32 threads, which is 220 ns each, where the work divided by the threads is 40. [The last look](saves-on-lanes.md) had not found the serial part.

## Half of it was probably the machine

These virtual machines give free pages back to their host after 2 s, and the host is slow to supply them again. Touching huge pages, with no engine:

| Seconds | Pages that the host must supply | Pages freed just before |
| --- | --- | --- |
| 1 GiB on one thread | 2.29 | 0.044, 0.042, 0.040 |
| 4 GiB on eight threads | 3.95, 5.16 | 0.39, 0.25 |

So threads hardly help, and 400 bytes of state cost 400 to 800 ns. In profiles of a restore on one core, clearing pages took 27 and 39% of all samples, and it lay in whichever function first touched the end of a heap.
That had made the decompression look slow. A survivor of a fault frees its old state just before it restores, and does not pay this.

## The engine's own serial parts

| Part | ns an agent | Now |
| --- | ---: | --- |
| One direct read at a time, at 870 MB/s | 77 | Up to eight overlap, and still answer in order |
| Every block's memory was added up after each chunk, which is quadratic | 28, at 2.4 million on one thread | Only when a bound says that it might not fit |
| One thread checked every chunk | 12 | The thread that loads it does |
| 16 threads decompressed | 20 | Up to 32 |
| The loop has four hand-overs for each chunk of 3,000 agents | 21 | Left |

With warm pages, on a Zen 3, in turns. The first three changes were timed together.

| Seconds for 19 million | Before | After |
| --- | --- | --- |
| One node of 32 threads | 3.22, 2.23, 2.22 | 2.19, 2.13, 1.92 |
| 32 nodes, to the end of the first step | 2.43, 2.42, 2.23 | 2.43, 1.53, 1.82 |

The earlier 220 ns were measured without warming any pages, and not again. Warm ones give 115, and the changes 110 in the median: **the aim is missed.** One node and 32 both take about 2 s for the same 1.3 GB, which points to the one disk.
But 8 million from a folder in memory also took 95 ns each, on 16 threads of a machine with a load of 80. Six threads were busy in the mean there, and none for over a quarter of the time.
They waited for a core from half as long as they ran to as long, so that machine cannot settle it. I guessed that the 60 MB in flight were too few. But 2.4 million took
0.23, 0.26 and 0.25 s with those, 0.28, 0.31 and 0.23 with three times as many, and 0.23, 0.25 and 0.27 with four times the window and the batch.
A chunk passes through seven queues and a barrier. The next thing to try is to load a chunk on the thread that has decompressed it.

## One core

A million agents take 0.56 s of a busy Zen 5's core up to the end of the first step, without the clearing of pages: 0.22 to decompress, 0.10 to find links by their ids, 0.09 to sort, and 0.06 to fill slots.

The decompressor takes 50 instructions a word. Splitting it into a serial pass over the codes and a vector pass would leave about 26. But the serial pass waits 7 cycles for each code,
and the whole now takes 11, so it would gain only where two threads share a core. Not built.

`--from` still writes [three copies](archives-by-the-nodes.md) before a run is admitted, which on one shared disk is more than its aim allows.
