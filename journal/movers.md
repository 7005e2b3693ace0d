# Tuning the movers of rules on lanes

**The problem.** `cortex` was 1.74 times as fast as ae355da on one core, of an aim of 3.5. Loading, storing and following links by tables were a third of its time.

## The roofline

For an update, with AVX2. Instructions are by callgrind near step 700. Shares are of a whole run on a quiet Zen 3, at 2a723ab8.

| | Instructions then | Now | Time then, one core | 32 threads |
| --- | ---: | ---: | ---: | ---: |
| The rule's arithmetic | 63 | 63 | about 10% | about 8% |
| Following links | 67 | 57 | 14% | 12% |
| Loading, with prefetches | 54 | 44 | 11% | 15% |
| Storing | 34 | 24 | 7% | 8% |
| Sums, and the loop | 15 | 16 | 2% | 2% |
| **The segments' rule** | **233** | **204** | **44%** | **45%** |
| All the rest | 217 | | | |

[Code compiled for this one rule](compiled-traces.md) takes 121, which is about the least. So even that leaves 1.3 times in instructions, and it gave 1.14 in time: **the aim cannot be met in the rule alone.**

A segment moves 336 bytes between the memory and the caches: 80 of hot words read and 52 written back, 12 of link words, and 64 of position and visible fields, three times over (read, read for writing, written).
At 12 GB/s for a core that is 28 ns, where the rule took 33; this run's early steps fit in the caches. The hand-made stepper moves 268.

## What each change gains

Processor time of the whole step, on a Zen 5 under a load of 85 to 130, whose memory was saturated. The variants of a trial shared one core. There were two or three trials of each, with equal digests.
Those marked \* were timed on small pages by mistake, which overstates cache misses.

| Change | Less time |
| --- | ---: |
| Movers for each size of row, copies without loops, shifts worked out in advance\* | 1.5% |
| Hot words and written rows asked for 3 groups ahead, not 16\* | 2% |
| A link that only one lane has is broadcast, not gathered\* | 1% |
| Signals on lanes, with a page's neighbours counted at once. Under one in 500 has a cone in range | 2% |
| `clustering`: a term's fields are gathered a word at a time for all pairs\* | 1.4% |
| `cortex` with slow cones: the ids at the ends of a leaving agent's links are prefetched, and less is copied round its rule | 5% |
| `network`: in binary64 too, only long links get a nearest image, and one lane no gather | 2.8% |

Against 2a723ab8, the first four took `cortex` from 73 to 68 ns an update, with some changes to sorts and to the allocator included. **None of this was timed on a quiet machine.**

Compiling `cortex` takes 1.31 times the processor time that it did in ae355da, in one trial.

## Losers

The first five are on the branch `lanes-streaming`.

| Idea | Result |
| --- | --- |
| Write a page's new generation in a buffer, and stream it out past the caches | 0 to 3% slower. Not tried with all cores on one run |
| Spread the prefetches over the rule's calls of the engine | Nothing on huge pages |
| Ask for the ends of *all* links two groups ahead | Following falls from 10.6% to 5.6%, and asking takes 4.7% |
| Ask for the visible rows 2 or 4 pages ahead, or once more just before their use | Nothing |
| Hold `neuron` once | At most 4 to 6%, by a `cortex` whose visible rows are 32 bytes. Not built: plain rules, terms, ghosts and the codec all read a visible row as one struct |
| Follow links one vector at a time, and skip a vector with none | 8 more instructions, since the loop spills |
| Sort by a Morton curve, or in strips. 18% of the links lead over 512 slots away | 3% slower, and nothing, with the cost of a plain `std::sort` included |

**A wrong guess:** from the sources we reckoned that tuned tables would take 140 to 165 instructions. Each call's entry, its loops over short tables and its spills came to far more than we allowed.

The rules of the cell library stay plain. That of `spheroid` is 9.5% of its run, and lanes would still call `exp` and `cbrt`, and observe, one agent at a time.
