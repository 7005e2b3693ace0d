# Why following links was slow

**The problem.** Following links was the largest item of `cortex`'s step, and [halving its instructions](compiled-traces.md) had gained little.
The ends of links that led to lower slots were never prefetched, and rare links made half of the groups run a body for one lane.

## Where the time went

Nanoseconds an update over a whole run, at e8c394ef, on a Zen 3 with other tenants. The engine's are shares of perf's samples, and the hand-made stepper's its own timers.
One core ran scale 0.25, with another seed in each program. All busy is 32 threads at scale 19.2 for the engine, and 32 copies at scale 0.6 for the other. ae355da took 130 on one core, as a bare stepper. Ours ran under perf and saved, so its 1.9 here is below the 2.2 of quiet runs.

| | One core: engine | hand-made | All busy: engine | hand-made |
| --- | ---: | ---: | ---: | ---: |
| The segments' rule, and the end of the move | 36.4 | 20.9 | 83 | 57 to 79 |
| Of that: loads; links; arithmetic; stores | 9.7; 10.9; 7.8; 4.4 | | 29; 20; 12; 15 | |
| Kept pairs, terms and extents | 7.7 | 3.3 | 16 | 8 to 11 |
| Searching for agents that move, and listing | 8.5 | 4.4 | 20 | 8 to 9 |
| Cell bodies, cones and signals | 4.2 | 5.2 | 10 | 11 to 14 |
| Sorts and copies | 2.3 | 2.2 | 6 | 5 to 7 |
| The kernel, saves, and functions below 0.3% | 11 | 0.3 | 20 | 0.5 |
| **All** | **70** | **36** (31 to 41) | **155** | **89 to 120** |

## How the cause was found

Neither machine has counters. By instruction, half of the samples in `follow` lay on its loads of visible rows, evenly over the lanes.

1. We guessed that those loads missed the first cache, and sorted linked agents together. Links out of the page fell from 7.2 to 2.1 for each group, and the time did not fall at all.
2. We guessed that the processor dropped prefetches, and made them real loads. Again nothing.
3. We timed each group. Over half were quick, and the rest took about one trip to memory longer.
4. We timed the load at each link's end, and sorted those by where it led. In each group 0.4 links went to memory, all of them far, even with step 2's real loads. So they had never been asked for.

The test for a far link was the sign of `255 - (slot - first)`, which is positive again for a slot below `first`. So links into blocks with lower slots were missed.

## What each change gains

Processor time of the whole step with AVX2, from a late state, with equal digests. On the Zen 5, which was loaded, the variants shared one core.

| Less time | `cortex`, Zen 5 | `cortex`, Zen 3 | `network`, Zen 5 | `cortex` with many cones, Zen 5 |
| --- | ---: | ---: | ---: | ---: |
| Prefetch links to lower slots too | 4.4% | not timed | 4.4% | 5.2% |
| Within a page, sort by which links an agent has | 3.0, 3.1% | 3.0, 4.9, 6.5% | 1.4% | 0 |
| Sort linked agents into chains first | 1.0, 2.5% | 3.4, 7.6%; a third, disturbed run lost 39% | 0 | -0.5% |
| Unroll the loop over the six layers, in the model | 1.8 to 3.6% | not timed | | not timed |

The order does nothing for `cortex` as a plain rule. Chains of 64 gave less than those of 1,000; they now end at a page's length.
With [streaming](streamed-generations.md), and some changes to other passes, one core of the Zen 5 took 4 to 8% less time than before, and 7 to 11% less without streaming. That is less than the sum of the rows.

| Loser | Result |
| --- | --- |
| Sort by links within 64 slots, not a page | Half the gain |
| A branch for groups whose lanes all have the link, so that the loads need not wait for the mask | Nothing |
| Ask for a group's own visible rows again, two groups ahead | `load` gains 0.8 ns, and the step nothing |
| Unroll such loops in every model, by `--param max-completely-peeled-insns=1000` | As much as the pragma, in one trial. It would change every plain model's code too, and compiling has no time to spare |
| `-fschedule-insns -fsched-pressure`; `-mtune=znver3` | Nothing; 7% slower. They compile 25% and 13% longer |

## What remains

- **One core, 3.5 times** is 37 ns on that day's machine, where the hand-made stepper took 36 with no blocks, saves or checks. All but the segments' rule took 34 ns. So even a free rule would barely have met it, and the hand-made rule would give 2.4.
  The rule's four functions now take 165 instructions of an update's 378, down from 178. [A compiled trace](compiled-traces.md) takes 121, with the sums.
- **All cores, 2.8 and 3 times.** The hand-made rule is only 1.05 to 1.45 times as fast as ours was there, since both wait for memory. With streaming a segment moves 272 bytes, down from 336, and the hand-made one 268.
  Of ours, 32 are `neuron`, which never changes, and 10 are padding. Beyond those, only stepping a block twice while it is cached would spare bytes, and a thread's share of the last cache is about one block.
- **Many cones.** The rule on lanes is 26% of that run. Pairs and their search are about a third, and cones that run singly 16%.

Compiling `cortex` takes 1.44 times ae355da's processor time (30.0, 32.3 and 32.7 s against 20.9, 22.3 and 22.8), which is within the bar of 1.5.
By the clock, on a loaded machine, it is **1.64 to 1.70 times** (12.6, 14.9 and 15.2 s against 7.7, 8.8 and 9.3), which is not. Of the passes that run side by side, the longest compiles each rule four times: for one lane, for tracing, and for two instruction sets.
