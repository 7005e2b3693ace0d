# A calm balancer

**The problem.** On 64 busy machines the main job of 1c83617 did not finish. After 600 s it was at step 791, had moved 166 GB, and the kernel
had killed a node for its memory. 02fc94b took 227 s there. The feedback loop of [moves.md](moves.md) had three faults:

- It timed each patch, and so could not tell a costly place from a machine's slow spell. A spell is over before a move has paid.
- It forecast memory from patches that are cut anew in every survey. Their growth is mostly noise, and a forecast of over 1 forced a move.
- Nothing bounded its moves, and what was on its way counted against nobody's memory.

Its tests had been eased until it passed them. So the first step was to put those back, with all that the toy cluster used to charge (ghosts,
rebuilding, bytes in transit), and to drive the toy with speeds that were recorded on real machines. Ten tests then failed. In one, a patchy tissue
that grows, 1c83617 spent 60% of its time in moves.

## The replay

[balancing_rules.py](experiments/balancing_rules.py) replays speeds that were recorded on 64 machines. Time over the ideal, and in brackets the share of the state moved:

| Rule | `cortex` A | `cortex` B | `spheres` A | `spheres` B |
| --- | --- | --- | --- | --- |
| No balancing | 1.81 | 1.57 | 1.68 | 1.64 |
| No balancing, 6 steps of slack | 1.74 | 1.51 | 1.63 | 1.62 |
| Shed work at once, two steps late | 1.78 (1.7) | 1.70 (2.2) | 1.68 (1.2) | 1.72 (1.0) |
| 32 steps of memory, like 1c83617 | 1.64 (1.1) | 1.53 (1.3) | 1.55 (0.9) | 1.63 (0.7) |
| **400 steps of memory, and room for bad spells** | 1.47 (0.2) | 1.43 (0.2) | 1.40 (0.1) | 1.58 (0.2) |
| The same, with 6 steps of slack | 1.32 | 1.32 | 1.32 | 1.48 |

The rule was chosen on A. A [rough patch](experiments/first_calm_balancer.patch) of 1c83617 with it won the loss back on real machines. The replay flatters moves,
so it is for rejecting ideas.

## The design

| Part | |
| --- | --- |
| `CostModel` | What space costs is *counted*: agents by kind, pairs and voxels, with weights fitted over the whole cluster. A patch whose time disagrees with the rest of its node is timed instead, since a rule may be costly in ways that no count shows |
| `MachineSpeeds` | A machine's time over its counts, remembered for 400 steps, and taken on the bad side of its mean |
| `Growth` | A region's growth is exact. Patches only say where in it the growth is |
| `MovePrice` | What a byte of a move costs, learnt from the steps of past moves |
| `Balancer` | Moves once the time that a move would have saved exceeds its price, as one buys skis after renting them for as much |
| `MoveLimits` | Has the last word, whatever the rest advises. A move runs up a debt of time, which stepping pays off, so moves take a third of the time at most. What is on its way counts at both ends |

The coordinator also plans no farther ahead than it has heard steps, and less while the population changes fast. It used to plan 272 steps ahead
while steps took a millisecond, and no cut could move until those were over.

## In the toy

Seconds. The last five rows replay recorded speeds, or noise.

| Load | No balancing | 1c83617 | Calm |
| --- | ---: | ---: | ---: |
| Tumour | 87.1 | | 14.7 |
| Moving hot spot | 55.7 | | 17.8 |
| One costly cell | 168.8 | | 11.0 |
| Collapse | 73.5 | | 27.7 |
| Patchy tissue that grows | 86.2 | about 190 | 75.8 |
| Unequal machines, some wandering | 495 | 542, in 218 moves | 362, in 5 |
| `cortex`, set A | 184.7 | 219.9 | 162.2 |
| `cortex`, set B | 169.4 | 210.7 | 166.0 |
| `spheres`, set A | 126.9 | 143.1 | 114.9 |
| `spheres`, set B | 85.0 | 100.7 | 83.3 |
| Pure noise of 50%, over no balancing | 1 | 1.125 | 1.009 |

**Its weak spot** is a tumour that grows tenfold in 400 steps on 64 machines at 13 ns a byte: 39% of the time goes on moves. With one box for each
node, relieving one node shifts every cut above it. 02fc94b could hand out a part of a region to any idle node. [long-moves.md](long-moves.md) takes that up.

## What lost

| Tried | |
| --- | --- |
| A memory of 40 s, in place of 400 steps | Early steps are short, so growth was taken for slow machines: 30.5 s for the one costly cell |
| A memory of 200 steps | Worse on the recorded speeds |
| Believing as soon in a machine that gets faster as in one that gets slower | It chased the wanderers: 381 to 404 s |
| Shrinking all speeds towards the mean, by their variance | 169 and 119 s on set A, where the slow machines really are slow |
| Checking memory where a move begins | A node reached 1.14 of its memory on the way |
| Acting at 0.9 of memory, and aiming for 0.8 | No stride then fitted, and the cuts stuck. Now 0.85 and 0.75, with strides for memory alone |
| Timing a patch that is 1.6 times off its counts | Quiet clusters missed milder hot spots. Now 1.1 to 1.6, by the noise |

## On real machines

64 of one core on busy hosts, one run each, in turn. Seconds of the mean node.

| | Stepping | Compute | Waiting | Moves | Moved |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1c83617 with this balancer | 242 | 163 | 67 | 8 | 5.9 GB |
| 02fc94b | 225 | 145 | 70 | 8 | 3.4 GB |

It no longer runs away. What is left of the loss is in the step and the ghosts.

## What later runs showed

- **It could still run away.** One run moved 11 GB in its last 120 steps. We take it that nodes which carried a move looked so slow that their space
  was timed; the surveys were not kept. On noisy machines a difference from the counts must now last for three surveys.
- **The first survey was believed**, since no noise was known yet. In one run a move at step 4 left loads fivefold apart, and its repair waited until
  step 395: 145 s, where the run before had taken 127. The first survey of a cluster is now taken to be noisy.
- **It shrank real differences too much.** Plain proportional sizing, replayed on three runs, was 3 to 12% faster than they were. Shrinking less, once
  differences have lasted, won 2% in the toy. Not shrinking at all won no more over all traces, and lost on a short run with costly moves.
- **It moved too late** between steps 100 and 400, since a move's price grows with the tissue. [sizing.md](sizing.md) takes that up.
