# Large blocks, and no shells

**The problem.** About a quarter of a `cortex` step went on the faces between one node's own blocks: writing rims, gathering them, and
finding ids in the copy. Blocks of 32,768 agents had fewer faces, and were a third slower all the same.

Figures are ns of processor time for an update, from step 700, by [block_step_timer.cpp](experiments/block_step_timer.cpp). Compare only those in a row.

## Why large blocks lost

With 40,000 agents the rule took 55 ns in place of 31. A quarter of the agents could be unsorted, so links led all over the block. Sorted row by
row it took 41, and the rest is 176 bytes an agent that no longer stay in the cache from one pass to the next.

| Change | |
| --- | --- |
| Agents are sorted in the order of the search, once an eighth are new | A counting sort. Guesses and the rows of sent ghosts are corrected, not lost |
| Records lie in chunks | They fill the holes that other arrays leave, so all can have huge pages. 375 bytes an agent, from 417 |
| Ids are found by scanning tags outwards from the guess | 4.5% of agents guess wrongly at a ghost, nearly always by under 64 places. The table was built for those |
| The rule's loop reads a slab ahead | 4 to 8%. g++ drops a call of a function that only prefetches, which cost us one trial |

What did not help: prefetching the next block's columns and rims during the rule (under 1%), and the ends of the rims (nothing). Those two trials were not kept as patches.

## On real machines

All variants shared one core of each machine. `scale=0.7`, so most blocks touch a periodic wall.

| Machine | 02fc94b | 1c83617's step | 2,048 | 4,096 | 7,000 | 13,000 | 24,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Fastest of twelve | 80.9 | 85.3 | 102.4 | 85.9 | 78.5 | 74.7 | 74.4 |
| A middling one | 103.6 | 112.8 | 127.4 | 107.3 | 97.5 | 91.8 | 91.5 |
| Slowest | 137.8 | 150.7 | 168.1 | 144.6 | 134.5 | 133.4 | 142.1 |

**That is only 1.06 times 02fc94b**, where one run on our own machine had shown 1.28 times 1c83617. We had not noticed that 1c83617 was 8% behind.
On a busy host every function slows by the same factor, also those that touch no memory, so instructions seem to count there more than waiting.

At this size rims and gathering cost 8 ns, so we estimated at most 7 for neighbours read in place. [in-place.md](in-place.md) has since measured it.

## Shells

On 64 machines, one run each, `cortex` took 212 s with shells and 214 s without. An earlier pair took 161 s and 136 s, but there the run with
shells also met the paused deltas below, and a runaway of the balancer. `spheres` took 135 s with and 119 s without, though the first also saved once
more. So they are gone; e2ab7c8 is the last commit with them. Free blocks, taken in the order in which the border needs them, stay.

## Ghosts

- **30 bytes a ghost.** We first blamed the choice of codec, which timed the encoder on a core that is interrupted. Without that clock a run still
  had 22. While a cut moves, most ghosts are new,
  so deltas lose; steps already under way each doubled the pause, up to 256 steps. Now only bytes count, and no step of a move does.
- **Forecasts.** [halo-codec.md](halo-codec.md) rejected prediction on `spheres`, whose moves are noise. A segment's visible fields take 7.5 bytes as
  differences, and 4.0 as differences from a straight line. The sender now chooses column by column. In the main job a ghost costs 8 bytes, against 02fc94b's 11.
- **The migrants of a move** are compressed as a save would be, if that spares a third.

Every run is in [main-job.csv](../bench/results/main-job.csv).
