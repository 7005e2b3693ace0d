# What nodes lose against running alone

*The figures were recorded in b59b213 and e4a1ee5, and none is of later code.*

**The problem.** Eight nodes of `spheres` reached 84% of eight separate runs, and the main job waited for 13% of its time.
We logged the wall and processor time of each node's three jobs in every step: border, interior, and settling.

## Where it goes

The main job on an otherwise idle machine (32 virtual cores of Zen 3, on a shared host), before stepping ahead. Of a mean
step of 113 ms, 8.7 were waiting, 2.9 the codec and 1.2 hand-overs and surveys. The median imbalance was 1.06, where we had
measured 1.14 with other benchmarks running.

- **It is the machine, and not the model.** Over a hundred steps, an agent cost the same on every node to within 7% of the mean, from step 200.
  But a node's step often took half as long again for two or three steps, with no time off its core, and often two
  nodes at once: their virtual cores seem to share a real one for a moment.
- **Not the first steps.** The first hundred are 0.7 s in all, of which 0.16 is waiting.
- **Not the lead of the plans, wake-ups or the second round.** We replayed a log from a busy machine with nothing but the rule
  that a border needs its peers' borders. The work alone was 128.1 s, the replay 137.4, and hand-overs, surveys and captures 2.2
  more. The run took 141.8, which leaves 1.6% for all else. With a barrier the replay takes 169.9.

## Stepping ahead

A frame can concern only border blocks. So a node that has done its interior, and still lacks frames, now settles the interior
by itself and begins its next step, block by block, until they come. That doubles the lateness that a node can absorb, from 0.7
of a step to 1.4. Grids show such blocks a preview with this node's own deposits, which is undone afterwards. It is not done
when the state is to be saved, surveyed, handed over or cut anew. What a rule throws is kept until its step has come.

[scaling.md](scaling.md) had dismissed this, rightly for spells of hundreds of steps. Here they last three. The replay above falls
from 137.4 s to 134.0. Runs differ by more than that, so we switched among the variants every 2 s within one run, on the idle
machine. Share of the time spent waiting, over 12 to 14 turns each:

| | As before | Stepping ahead | And spinning, where it would sleep |
| --- | ---: | ---: | ---: |
| The main job | 10.6% | 9.1% | 10.7% |
| `spheres`, 1.2 million a node | 9.4% | 6.0% | 8.2% |

Single turns range from 0 to 27%, so the gain of 1 to 2 points agrees with the replay but is **not established** by this. We had
hoped that a virtual core that never sleeps would keep its real one to itself. It showed no gain, and was dropped.

## The other half was not the thin blocks

Processor time for an update of `spheres`, with the variants sharing cores at the same time, on a busy Zen 5:

| Agents a node | Eight nodes | Alone |
| --- | ---: | ---: |
| 2 million | 71.2 ns | 67.7 |
| 430,000 | 73.6 | 61.1 |
| 250,000 | 70.6 | 58.9 |

With 1.2 million a node, shells of a fortieth, a twentieth and an eighth of the region took 71.5, 71.6 and 70.0 ns, and none 72.9.
So it is not their thickness. Nor is it the blocks' size: on Zen 3, eight nodes of 2 million took 74.9 and 76.9 ns, with blocks of half the size 76.6 and 77.8,
and four lone runs 68.5 to 72.2. What a node pays for is its ghosts: the codec, then gathering, indexing and searching them.

Gathering had doubled in the smallest regions, and we blamed the tables of remote ghosts, which up to nine blocks each read whole.
[Copying out the few rows](experiments/ghost_glimpses.patch) that a block at a table's edge can see took an eighth off the
gathering, and cost as much: 71.2 against 71.3 ns, and 181 against 182 for `cortex`.

## Fewer messages

A parent in the tree steps too, and could hear from and write to 32 children in every step. Larger clusters now report less often,
and plans grow by a quarter of the lead at a time ([plans-and-reports.md](plans-and-reports.md)). Its gain was not measured by itself.

## Where it stands

Three runs of the main job with one seed and one digest, some 15 minutes apart, while the step itself was being made faster:

| | Step, ms | Waiting | Hand-overs and surveys | Moves, GB | Median imbalance |
| --- | ---: | ---: | ---: | --- | ---: |
| Blocks survive a layout; the old balancer | 113.1 | 7.7% | 1.1% | 5, 0.97 | 1.06 |
| The three variants in turn; a balancer with more doubt | 77.7 | 8.1% | 0.3% | 2, 0.08 | 1.09 |
| As it is now | 85.6 | 10.8% | 0.5% | 3, 0.23 | 1.12 |

So **no fall in waiting has been shown from run to run**: the host's mood is larger than what we changed. In the last run an agent
cost up to 22% more on one node than on another for a hundred steps on end, and the slowest node of each 20 steps explains nearly all the
waiting. `bench/costs.py nodes` gave 81.0, 81.5 and 90.7%, against 79.3, 85.6 and 83.7% with the slower step. Ghosts alone cost 5 to 7%, so
95% is out of reach at this size.
