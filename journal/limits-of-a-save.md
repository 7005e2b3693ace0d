# How near saves and restores are to their limits

Timed on an idle machine of 32 virtual cores (AMD EPYC), in turns with a7e07743, three times. Every restore was followed by a step with the right digest. `bench/restores.py` repeats it.

## A restore

| Seconds | Before | After |
| --- | --- | --- |
| 19 million of `cortex`, 32 threads, from the disk | 1.80, 1.58, 1.76 | **1.49, 1.43, 1.50** |
| The same, as the first of each turn | 1.90, 1.73, 1.63 | 1.45, 1.44, 1.45 |
| The same from a folder in memory | 1.31, 1.38, 1.43 | 1.46, 1.45, 1.54 |
| 2.2 million on one thread, with cores to spare | 0.65, 0.68, 0.62 | **0.59, 0.56, 0.61** |

So the 4.1 s [that were once measured](saves-on-lanes.md) were under 1.9 s already on this machine, which keeps its pages. This is the restore of a resumed run, to its last chunk. The first sort and the finding of links follow it, as they do in a rollback.

| Each change alone, by a switch in one build | 32 threads | One thread |
| --- | --- | --- |
| Neither | 1.60, 1.72, 1.61 | |
| **A request has at least 240 KiB as stored** | 1.49, 1.43, 1.50 | 0.66, 0.67, 0.67 |
| **And runs of one-bit words are decoded at once** | Not timed | 0.59, 0.56, 0.61 |
| Or requests four times as long, in three times the window | 1.48, 1.48, 1.43 | |
| Or 32 reads at once, in three times the window | 1.55, 1.43, 1.53 | |
| Or a barrier after a quarter as many chunks | 1.79, 1.81, 1.78 | |

**What was serial.** Requests were bounded by their *plain* bytes, so small chunks came as reads of about 65 KB. Those go through the page cache, whose read-ahead fetches what the direct reads then fetch again, and a read under 32 KiB waits for all before it.
From memory the longer requests lose a tenth of a second. The decoder gains since a third of `cortex`'s columns take one bit in over 90% of their rows.

**What is left.** The disk gives these 1.2 GB in 0.5 s. The work is about 490 ns an agent on a busy machine, which is 0.3 s on 32 cores: 310 to decompress, 135 to fill slots, 25 for the disk's threads and 17 on the loop. By the last row the barriers cost about 0.1 s.
So **1.45 s is still three times the limit,** and neither the disk nor a window is the cause. We had suspected the cutting of overfull blocks, but a profile does not show it. Loading a chunk on the thread that has decompressed it is still untried.

## The last save

| Four nodes of 8 threads, with 2.67 GB of `spheres` and two copies on one disk | The last step, ms | And then, ms |
| --- | --- | --- |
| Before | 1,772, 1,729, 1,857 | 456, 61, 79 |
| After | 1,729, 1,861, 1,717 | 105, 101, 101 |
| With four times the buffer | 1,391, 1,437, 1,409 | 347, 396, 408 |

That is 2.9 GB/s, where `dd` wrote zeros at 1.9 to 2.7. **On one machine the save is at the disk's limit,** and a larger buffer only moves the wait.
A saved byte takes about 4 ns of processor time: 1.6 in the sockets and TLS, 1.15 to capture, 0.8 on the loop and 0.55 for the disk. So a node's loop could send 1.3 GB/s, and its windows of 15 MB would do for that with round trips of 10 ms.

Neither explains the 166 MB/s of [the large run](where-the-time-goes.md). One copy was already local there, and the capture is about 0.5 s of the 8. But chunks were dealt evenly to four shards, so the slowest of four partners filled the buffer, and the other three links stood idle.
A chunk now goes to the partner that has the least waiting for it. In the simulator a partner with a slow disk gets under an eighth of the bytes, where it got a quarter. **That has not been timed on separate machines,** and it cannot help a node whose own link is the slow one.

**The save is not hidden.** Only fewer bytes or an earlier start could do that, and both need a new format:

| Not built | At most | Why not |
| --- | --- | --- |
| Send the ids, and the fields that have stopped changing, some steps ahead | A quarter of `cortex`'s bytes are ids | A step would depend on an earlier one's shards, under another layout and order |
| Predict a segment from its parent | Positions and shafts are a quarter of the bits | It fits one model; `spheres` is noise |
| One parity shard for several nodes | Nothing | Each node still sends all its bytes once |
