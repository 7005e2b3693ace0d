# Small, frequent moves, and the bound on any balancer

*The figures were recorded in c2c8e9a, b59b213 and e4a1ee5, and none is of later code.*

**The problem.** On 64 real machines a third of a step was waiting for whichever was slowest just then, and a new
layout stopped everyone for seconds ([scaling.md](scaling.md)). The cure seemed plain: nudge the cuts a little in
every step, so that the cost hides in the slack and nobody stalls. We modelled it before building it, and then did
not build it.

## The model

[nudges.py](experiments/nudges.py) replays the [speeds of those 64 machines](../bench/results/speeds-64.csv). It flatters
every balancer: work goes from any node to any other, there are no ghosts, and each policy gets the best of a few
settings for each row. Moving a whole region costs its sender and its receiver 65 steps, about as measured, and a move comes 10
steps after the measurement behind it. The traces last a minute. We play them forwards and backwards, and *assume* that
a machine takes on another's trace about every five minutes. Modelled ms a step, as means of 12 runs:

| Nodes, steps | Off | All stop for a move | Nudges in each step, at no fixed cost | Nudges every 10 steps, costing one | Free and clairvoyant |
| --- | ---: | ---: | ---: | ---: | ---: |
| 8, 400 | 146.3 | 135.8 | 136.1 | 148.7 | 119.4 |
| 64, 400 | 203.6 | 171.8 | 169.1 | 184.1 | 122.3 |
| 64, 2,000 | 201.3 | 162.6 | 158.9 | 174.4 | 122.2 |
| 216, 400 | 227.6 | 195.9 | 189.0 | 204.5 | 122.2 |
| 64 of an eighth the size, 2,400 | 25.4 | 17.8 | 17.6 | 19.0 | 15.3 |
| 8, 1,000, where a region moves in 10 steps | 88.6 | 77.9 | 76.1 | 83.9 | 71.7 |

**Perfect nudges gain 0 to 3.5% over stopping, and nudges by our hand-over would lose 4 to 10%.** The wrong guess was
that the cost can hide. The node that must give agents away is the slowest, so it has no slack, and its own core
carries the bytes. Giving a share away costs it 65 times that share of a step, whether at once or little by little, and
doing it at once gains sooner. Only the others' part hides, and they were not what the step waited for. The same goes for
copying agents ahead in the background.

**The bound.** Those machines took 108 ms alone. A balancer that knew the future and moved for nothing would keep 88% of
that, before any ghost is paid for. The best policy that we found keeps 64 to 68% on 64 machines, and 57% on 216. That is
no proof, but the aims of 90% and 85% are out of reach on such machines.

## What was done instead

**The balancer was fitted to the traces.** [speed_traces.cpp](experiments/speed_traces.cpp) plays them to the real balancer,
in the toy cluster. A random search over 26 constants, on twelve loads with new seeds in each round, gained 1%, so the rule
was already near what its form allows. We kept ten changes, rounded. Six seeds that the search had not seen:

| Nodes, steps | Off, ms a step | Before | After | Moves, before and after |
| --- | ---: | ---: | ---: | --- |
| 8, 400 | 168.8 | 153.7 | 153.6 | 1.3, 1.2 |
| 64, 400 | 209.6 | 185.2 | 184.4 | 3.0, 3.0 |
| 64, 2,000 | 207.3 | 178.0 | 174.0 | 7.5, 8.3 |
| 216, 400 | 232.8 | 210.5 | 206.9 | 3.3, 3.3 |
| 64 of an eighth the size, 2,400 | 26.6 | 19.8 | 19.7 | 7.2, 8.8 |
| 27 with a tumour, 2,000 | | 221.7 | 220.3 | 25.0, 22.3 |
| 8 on a quick network, 1,000 | 96.1 | 83.1 | 84.3 | 3.0, 3.0 |
| 64 on a quick network, 1,000 | 206.7 | 161.0 | 162.8 | 8.8, 8.7 |

The last two got 1% worse. Of the 20 loads of [balancing.md](balancing.md), the worst lost 1.2%, and the five of growth or
movement on 1,000 and 2,000 nodes gained 1 to 6%. Surveying more often, and a smaller threshold for a move, gained
nothing. More doubt while agents change halved the moves at no cost in the toy, but the real main job then moved twice and stayed at an
imbalance of 1.09, where it had had 1.06, so that was taken back.

**Blocks survive a new layout.** Blocks were halves of halves of the region, so when one face moved, all were made anew and
every agent was copied: 277 ms of processor time on a node that gave away a twelfth of its agents, or two steps. Now the
plan keeps each old cut that still divides its box fairly, and a block whose box changes little keeps its columns and loses
only the agents outside. Rims are made once, not twice.

**A hand-over's cost includes its waiting.** The balancer learnt the price of a byte from the compute thread's time alone,
which leaves out the network.
