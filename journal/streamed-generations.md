# Streaming the next generation past the caches

**The problem.** With 32 threads busy on a Zen 3, an update of `cortex` took 2.2 times as long as on one core. Its arithmetic took 1.6 times as long, which is what sharing a core costs, but its loads and stores 3 times.
The hand-made stepper's rule slowed 3.3 times. So there the memory is the limit, and bytes count for more than instructions.

A segment read 220 bytes from memory and wrote 116. Of those read, 64 were the generation that was about to be overwritten, since a store first fetches its cache line.

## Options

Nanoseconds an update, for steps 642 to 700 at scale 0.4, with one stepper in each process. All digests were equal. The variants took turns, and other tenants made single runs up to a half slower.

| On a Zen 3 | One core | 32 copies at once |
| --- | --- | --- |
| Ordinary stores | 53.2, 49.7, 76.2 | 125, 114, 115 |
| Make a page in a buffer, and stream it out in one burst | 54.8, 56.2, 52.0 | 116, 103, 109 |
| Ordinary stores, with a group's 55 prefetches shared out over its rule's calls of the engine | 50.4, 52.7, 52.5 | 127, 110, 118 |
| Both, and no prefetches of the buffer | 77.7, 68.2, 60.8 | 103, 100, 103 |

The burst had [lost before](movers.md), when it was tried only on one core. It loses there because a core holds only a few such stores, and waits for the rest. So the next trials spread it out.

| On a Zen 5, sharing one core | |
| --- | --- |
| Ordinary stores | 40.2, 41.2 |
| One burst for each page | 42.0, 42.1 |
| **Two buffers; each group of the next page streams a sixteenth of the last** | 40.4, 41.2 |
| The same with stores of 16 bytes, which need no choice of instruction set | 46.6, 47.7 |
| The same with the prefetches shared out too | 41.7, 42.1 |

## The choice

A kind streams if it has a rule on lanes, and its columns take over 16 MiB for each thread. Smaller ones may still be cached in the next step; that limit is a judgement, and was not tuned.
Where the memory is not busy, streaming costs 0 to 2% for `cortex`, `network` and `clustering`. The codec then reads the border's rows from memory, which took it from 1.5% to 2.0% of 8 nodes' time.

**A wrong guess:** a Zen 3 can wait for 24 cache lines, and a group asks for 55 nearly at once, so we expected much from sharing the prefetches out. Alone it gained nothing that the noise let us see.
Nor did asking 6 or 16 groups ahead, in place of 3. These variants are on the branch `rule-prefetch`.
