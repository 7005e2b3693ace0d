# Saves and restores: the same bytes in half the time

**The problem.** Captures took 2.5 s of a node's 145 in the main job, and nothing hides the last. The step was about to become three times as fast. A restore
put its agents into their blocks on one thread.

**Choice.** The [format](../docs/chunk-compression.md) and the digest stay. On rented machines the 67 bytes of an agent cost 870 ns to send, so no format that is
faster but longer could pay.

[chunk_coder_timer.cpp](experiments/chunk_coder_timer.cpp) takes the best of seven for each chunk, since the Zen 5 had a load of 100 to 180. Sums over whole rounds
varied twofold there, and told nothing. In ns an agent; the checksums of the bytes and digests are equal.

| Before; after | Write, with the digest | Read | Check and digest alone |
| --- | --- | --- | --- |
| `cortex` | 284 and 383; **154** | 327 and 363; **171** | 106 and 132; **39** |
| `network` | 208; 102 | 174; 86 | 75; 27 |
| `spheroid` | 63; 39 | 67; 40 | 30; 17 |
| `spheres` | 123; 99 | 78; 67 | 27; 29 |

With the writer held to AVX2, `cortex` took 185 and 229 where AVX-512 took 169.

## Each change, on `cortex`

From profiles, good to a fifth.

| | Before | After |
| --- | ---: | ---: |
| The digest clears padding and looks for NaNs 16 bytes at a time, and hashes in batches | 125 | 45 |
| A tile is turned into columns; codes are looked up by shuffles, and joined before the writer takes them | 120 | 55 |
| The reader finds the next code in the bits that it already has, and prefetches | 255 | 185 |
| Codes are made from their lengths in one pass | 10 | under 4 |

I had taken the digest for hashing, which cannot change. Most of it was clearing padding byte by byte, since the engine is built without a vectoriser.

## What lost

- **Always copying the record before hashing it** took `spheres`, which has no padding, from 28 to 44. Such records are hashed in place, as before.
- **Numbering ids without a branch** ([the patch](experiments/id_numbers_without_a_branch.patch)) gave 159 and 179 against 168 and 169, and a table twice as large 167 and 180.

The reader cannot go on lanes in this format. Each code's place follows from the last, and a word's relative is often the row above, through a division.

## In the main job

32 nodes, three runs each, in turns ([the same runs](ghost-columns.md#in-the-engine)). The number of saves differs from run to run, so captures are given for a byte.

| | Before | After |
| --- | --- | --- |
| Capture, ns a saved byte | 14.0, 11.7, 12.2 | 9.2, 9.7, 8.9 |
| Saves | 3, 4, 4 | 4, 5, 5 |
| Capture's share of a step | 2.4, 2.2, 2.1% | 1.7, 2.1, 2.0% |
| Seconds outside the steps, with the start and the last save's writing | 1.1, 1.2, 1.3 | 1.1, 1.0, 1.4 |
| Seconds to restore the 19 million on one node of 32 threads | 5.6, 5.9, 6.1 | 4.1, 4.2, 4.6 |

So on a full machine a capture gains 1.35 times and not 1.8, and most of that went into one more save. An agent is still copied twice, to a record and to a row of words,
and neither copy of a chunk fits the second-level cache.

The restore now decompresses on up to 16 threads in place of 4, and as many put agents in their blocks. Those changes and the reader's were not measured apart.
It takes 220 ns an agent, where 16 threads should take about 40, so something serial remains. I did not find out what. The candidates are the one thread that reads
the disk (300 MB/s here), the barrier after each 16 chunks, cutting overfull blocks, and the columns' growth.
