# Sizing machines in time

**The problem.** On 64 machines the main job's nodes waited for 27 to 30% of it. In every window of 70 steps, a step took about as long as the busiest
node needed. Shares that were fixed with hindsight would have been 5 to 20% faster, in a replay of six runs. In three of them no cut moved from about step 40 to step
280 or 410, while the tissue grew uneven.

[balancer_replay.cpp](experiments/balancer_replay.cpp) runs the real balancer on recorded speeds, with two steps of slack, which is what reproduces a real run's length.
A move costs it about what real ones did: most of a step, and 4 to 8 ns for each byte of the busiest node. Figures are seconds, as geometric means over nine traces of the main job
and four of `spheres`, each with four placings of the machines. All choices were made on these same traces, of which the repository keeps only some.

| | Main job | `spheres` |
| --- | ---: | ---: |
| No balancing | 180.9 | 134.0 |
| [The calm balancer](calm-balancer.md) | 134.0, in 8 moves | 121.0 |
| **Now** | **130.2, in 11** | **120.6** |
| Moves that cost nothing, made at once | 123.8, in 71 | 114.7 |

So sizing had at most 8% left to give, and most of what remains is the price of moves. The three traces that gained most gained 4 to 6%.

## What was wrong

| | Cure |
| --- | --- |
| **A machine could be misjudged for good.** One survey of millisecond steps rated it 2.3 times slow. When it was then normal, that was too far off to be a spell, so its *space* was taken to be cheap. Such space says nothing about a machine, so the rating never changed. Two real runs rated a machine at half its speed or less in every large move, perhaps for this reason | If a node's whole region takes what an ordinary machine would need, that is believed |
| **Patience never wore off.** Early moves follow noise and do not repay their price, and each doubled the wait for the next. The time lost so far was counted in seconds, but the price grows with the tissue, so the loss might never catch up | Patience halves in 100 steps, and the loss is counted in steps |
| A machine's change from survey to survey was taken to last for 50 steps, which made real differences look like chance for hundreds | 12 steps. Longer spells are seen in the spread |

The first guess of a byte's price matters little: from 7 to 15 ns the replay changes by 0.2%, since the first large move corrects it. It is now 12.
With 7 or 10, the toy's fast tumour, whose bytes cost 13, spends more of its time in moves than its test allows, though it ends sooner.

## What lost

| Tried | |
| --- | --- |
| Believing differences twice as soon | 1% faster on the traces. But where equal machines have spells of 50 steps it loses 2 to 3% against no balancing, and not 1 to 2. Early in a run the two cannot be told apart |
| Part strides, which only relieve the slowest nodes | 0.5% slower: as many bytes move, in more moves |
| Judging a layout by a soft maximum, which allows for noise | The same or up to 2% slower, with a third of the moves |
| No patience at all | Over twice as many moves, and no faster |
| A wider or narrower dead band, margin or memory | Within 0.3%, or slower |

## Other ways to wait less

| In the replay | Main job | `spheres` | |
| --- | ---: | ---: | --- |
| As it is | 130.2 | 120.6 | |
| 3, 4 and 8 steps of slack | 125.3, 122.6, 116.8 | 117.5, 115.4, 110.2 | Worth more than all that is left in sizing, but only if it is free. [Shells](large-blocks.md#shells) were not |
| Advice that acts after 8 steps, and not 20 | 129.1 | 119.5 | Plans would then hold nodes back |
| Plans that run farther ahead | | | Not tried. In nine real runs the first and the last node were hardly ever over 12 steps apart, and plans ran about 20 ahead |
| Columns, with 8 peers in place of 26 | the same | 118.7 | That is before their ghosts, of which there are a third more: we estimate 4% of a step. The fewer messages were not measured |

## Sudden loads on one machine

Advice acted 7 steps after its survey, or 21 at the start of a run. While the balancer is pressed, all wait for one node, so that lead buys nothing. On up to 32 nodes plans now
run two steps and one report ahead, surveys come every two steps, and an epoch starts so. Seconds in two rounds of `bench/uneven.py`'s cases, two at a time on an idle machine of 32 virtual cores:

| | `clump` | Clone | Hot spot | Collapse |
| --- | --- | --- | --- | --- |
| 8 threads | 9.4, 7.1 | 7.5, 7.0 | 3.9, 3.6 | 2.2, 2.1 |
| 8 nodes, before | 12.4, 10.3 | 11.7, 10.5 | 10.2, 9.2 | 4.3, 3.9 |
| A lead of two steps and two reports | 11.5, 9.7 | 10.6, 9.5 | 7.7, 8.7 | 4.2, 4.1 |
| And no patience | 11.9, 10.5 | 10.9, 10.0 | 8.0, 8.2 | 4.4, 3.4 |
| And surveys every two steps | 11.3, 10.4 | 9.8, 9.5 | 7.9, 7.2 | 4.6, 3.9 |
| And timed costs believed at once | 12.0, 10.1 | 11.1, 9.9 | 7.7, 6.8 | 3.6, 3.5 |
| Believed after two surveys, with a lead of two steps and one report, and a shorter forecast | 11.5, 9.4 | 9.4, 9.2 | 6.5, 6.5 | 3.3, 3.2 |

We kept the short lead and the frequent surveys. Patience and doubt stay, since they guard against running away and dropping them showed no clear gain.
In the median of [three runs](../bench/results/uneven.csv) of a938a37, 8 nodes then took 1.5 times as long as 8 threads for `clump` (it was 1.7, and the bar is 1.3), 1.6 for the clone (the same), 2.0 for the hot
spot (2.5) and 2.1 for the collapse (1.6). Single runs range widely, from 1.3 to 1.8 for `clump` and from 1.5 to 2.1 for the collapse, so only the hot spot's gain is established.
What is left: `clump`'s cost grows faster than the forecast, so a node is called in too late. A clone that fills whole nodes is partly taken for slow machines, and
four nodes then keep 2.5 times the work of the others.

## Boxed in

Of 2,000 random growths in the toy cluster, 6 stopped for memory at 70% of the cluster's, and 4 more overfilled a node for a moment. All had a clump that grew by about 1% a step.
Cuts glide at even speeds, so half way a node can hold much more than at either end. The balancer let nodes fill to 0.75 before it called on others, and by then no glide fitted.

| Of 960 small, fast clumps | Stopped | Overfilled a node |
| --- | ---: | ---: |
| Room for the growth of two surveys, as before | 381 | 272 |
| Of six, if that adds a fifth to all bytes | 0 | 13 |
| **And a glide is checked in 16 places, and not 8** | 0 | 0 |

Planning for a fill of 0.65 cured only most stops. Looking six surveys ahead for any growth made the patchy tissue spend 16% of its time in moves, which its test forbids.
Memory still comes before time: once such a clump has stopped growing, the slowest node may be left with 3.5 times the mean.

## The survey of a large cluster

Half of a survey's time went on walking down the layout's tree for each patch. Patches come node by node, so a search now starts where the last one did. And a survey has
32,768 patches at most, or 16 for each node if that is more; the balancer's tests also pass with 16. By [survey_cost.cpp](experiments/survey_cost.cpp), on a busy machine:

| 2,000 nodes: mean; longest, in ms | Even | Growing |
| --- | --- | --- |
| Before, with 32 patches each | 258; 520 | 625; 1,639 |
| With the quicker search | 137; 244 | 313; 757 |
| With 16 patches, and the closer check of glides | 39; 96 | 200; 572 |

The balancer still runs on the coordinator's loop. Another thread would have to share its state, and on a machine of one core it would save no time.

## On real machines, and a few that are too fast

On 64 machines with busy hosts this balancer took 221 s, and 02fc94b 258. The usual machine needed 150 ns for an update, but three had their hosts to themselves and needed 52.
They were given twice the usual share, and from step 600 two of them set the pace in turn, as their hosts filled: steps took 300 to 650 ms, where nine nodes in ten needed 180 to 350.

So the highest speeds are now cut to one level, which is at least 1.2 times the usual speed, and gives up at most 8% of the cluster's. Seconds in the replay:

| Least level; most given up | That run | Mean of eleven traces |
| --- | ---: | ---: |
| No cut | 118.6 | 124.3 |
| 1.35; 8% | 115.0 | 123.9 |
| **1.2; 8%** | **113.9** | **123.6** |
| 1.2; 4% | 115.1 | 123.7 |
| 1.1; 8% | 113.9 | 124.4 |

A cluster that really has a few much faster processors loses up to those 8%. More threads are not cut. The cut has not run on real machines yet.

Replayed with that run's own nanoseconds, the cut takes it from 197 s to 175. A limit of 1.1 times the speed that a tenth of the machines reach gave 181. A second memory of 24 steps,
for machines that slow down, gave 196: the slowdown was seen soon enough, but so large a region takes some 60 steps to repay its move.

With the cut, the main job took 187, 160, 169 and 169 s, beside 239, 247 and 232 for 02fc94b. But in one pair each, `spheres`, `jumpers` and `tumour` were slower than 02fc94b. `spheres` steps as fast between moves, and seems to have lost
its 22 s to four moves and one more save. `tumour` moved 31 GB against 15, and the 20 steps round its largest move took 39 s, where the 20 before took 13.
