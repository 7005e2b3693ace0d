# Long moves

*The figures were recorded in 3a68d03, and none is of later code.*

**The problem.** With one box for each node, relieving one node shifts every cut above it, and [the calm balancer](calm-balancer.md) did so a little
at a time. For one hot region among 216 it carried 96.6 GB, where one move to its final layout would carry 58.4. A tumour that grows tenfold in 400 steps on
64 machines spent a third of its time in moves. All figures here are from the toy cluster; none is from real machines yet.

## The design

A node with too little work costs only its own share, so it is cheap to give a growing place more nodes than it needs yet. While agents are mostly being
added, the balancer plans layouts for a quarter, a half and all of the growth that it can foresee, which is fourfold at most. Each is planned in two ways:
by shifting cuts, and by *relocating* nodes. Those glide down to slivers, and then split the busy regions in one step. It takes the move that loses least for each
step that it will serve, its price included.

| Seconds; GB moved | Before | With long moves |
| --- | --- | --- |
| One hot region among 216 | 363; 96.6 | 339; 49.6 |
| A tumour on 64, in 400 steps | 188; 45.8, and 59 s of moves | 154; 21.8, and 26 s |
| The same on recorded speeds, which stops growing at step 400 of 600 | 411; 88.8 | 318; 82.4 |
| A patchy tissue that grows | 75.8 | the same |
| The four recorded traces | 162.2, 166.0, 114.9, 83.3 | the same |

**Part of the cause was elsewhere.** A cost that crept up on a few nodes was put down to their machines: equal machines were rated from 0.6 to 1, and each layout
was wrong by as much. Crowding is now a count, and the fit allows for only the square root of a machine's slowness.

## What lost

| Tried | |
| --- | --- |
| Leaving a node 3%, 8% or 25% over its share, in place of 15% | 68 to 98 GB, 54 to 65, and 41 to 61 but 5% slower; 15% moves 50 to 58. The figure was chosen on these same loads, and leaves the median imbalance just under 1.2 |
| Relocating in a single step | It seldom fits in memory |
| Long moves when the growth is everywhere | 80.6 s for the patchy tissue. Some regions must now grow twice as fast as the whole |
| Moving whenever the forecast loss is below the present one | Dozens of moves of nothing. It must now be below 0.7 of it |
| Forecasting work far ahead, and bytes only to the next survey | One of 40 random growths overflowed a node |

One random growth in 320 still stopped for memory although the cluster had room, with long moves or without. [sizing.md](sizing.md#boxed-in) has the cause.

## After a loss

Survivors keep all their space, unless memory is short or some node would get over twice its share. A lost region then goes to its neighbours across one cut,
and the balancer spreads it with its next move. Shifting all cuts at once gave an even layout at once, but a survivor kept as little as 0.4 of its space. The price
is that one heir may restore a whole region from other disks, and then takes up to twice as long for a step until that move.

## Speeds

The coordinator remembers each node's slowness by name, across epochs and runs, and sizes the first layout by it. A new coordinator learns it anew.

## The coordinator's time

Processor time for a survey, with 32 patches for each node, on a busy machine ([survey_cost.cpp](experiments/survey_cost.cpp)). Half of it went on sorting the
loads' edges for each cut; a cut is now found by selection. Surveys are at least 2 ms apart for each node, or 64 steps.

| Mean; longest, in ms | Sorting | Selection |
| --- | --- | --- |
| 1,000 nodes, even | 57; 155 | 53; 192 |
| 1,000, growing | 351; 900 | 220; 494 |
| 2,000, even | 181; 414 | 128; 324 |
| 2,000, growing | 839; 2,277 | 522; 1,536 |

That is 3 to 13% of a core, but the longest held up the coordinator's loop for over a second. It is [shorter now](sizing.md#the-survey-of-a-large-cluster).
