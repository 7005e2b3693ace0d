# Moves that stop nobody

**The problem.** A new layout used to be adopted between two steps, with everyone waiting for parcels and then for fresh ghosts. So moves were
dear, and the balancer, which weighed that, made none in 400 steps at an imbalance of 1.55.

## Who decides

| Option | |
| --- | --- |
| Two nodes pass a named block between them, and others hear later | Quick to react. But whatever is sent to the old owner must be passed on, exactly once; a save must catch blocks in transit; regions grow ragged, which spoils their shells; and a tenfold tumour has to seep through many nodes |
| **The coordinator's plans say who owns each state** | Nobody may take a step without its plan, so there is no node that has not heard. It reacts some 20 steps later |

These were compared on paper, and only the second was built. Moving an agent costs about as much as 30 to 50 updates, so only a spell of a
hundred steps repays a move, and 20 steps of delay matter little.

What a step makes is addressed by the layout of the state that it makes. An agent that a cut has passed is then a migrant like any other,
and voxels follow in the margin. There is no code for a hand-over. Blocks keep their boxes while a face moves through them, so ghosts keep their
rows and their deltas. A change names its end and a number of steps, and every node works out the layouts between.

## One box for each node

That keeps regions compact, and lets a block's part of a region be a box too. A lost node's leaf is taken out of the tree and all cuts shift.
The price: relieving one node moves every cut above it. In the toy cluster, a tenfold tumour in one region of 216 costs 15% of the time in moves.

## The rule

**This rule was wrong.** On busy machines it ran away, and [calm-balancer.md](calm-balancer.md) has what replaced it. The gliding cuts above stay.

The old balancer, with three planners and a forecast, is in 02fc94b ([balancing.md](balancing.md)). That of 1c83617 was a feedback
loop. We meant to have no forecast at all, but memory needs one: without it, growth of 3% a step overfilled a node 1.6 times in the toy.
Two more lessons from the toy. A forecast that exceeds the whole cluster must be cut down, or room for growth that may never come is taken from
bytes that are there. And half way between two layouts that fit may be one that does not.

In the toy, which has no slack, the new rule is **worse** than the old on smooth loads, partly as it now gets 16 steps of delay and not 4. The
tests' limits were raised to match:

| | Old limit | Now |
| --- | ---: | ---: |
| Median imbalance, tumour | 1.10 | 1.105 |
| Median imbalance, moving hot spot | 1.15 | 1.20 |
| Time with pure noise, over that with no balancing | 1.01 | 1.01 to 1.03 |

It was not tuned on real machines. There the main job then took 1.10 to 1.36 times as long as with 02fc94b, and once did not finish.

That table understates it. The limits themselves are 1.12, 1.22 and 1.04, and more was eased, including the test that the balancer speaks up before
memory overflows. [The second review](fault-test-review.md#a-second-review-from-02fc94b-to-3602245) lists it all. Those tests are back, at their old limits.
