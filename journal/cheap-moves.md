# Cheap moves, and a balancer that sees a slow machine

**The problem.** On 240 machines the main job lost 90 s to a few slow machines that kept a full share, and 35 s to eight moves. [The replay](slow-machines.md) said to make a moved byte cheap,
and to find why the real balancer was 24 s worse than its copy in Python.

## Where a move's time went

`bench_moves` takes the same steps twice, with and without moves. The first profile had two nodes of two threads, and 3 million agents of `cortex`. A moved agent cost 6,100 ns of processors, or 80 updates.

**The wrong guess** was the codec. Packing and unpacking were a fifth of that. Most of the rest was work on agents that did not move at all.

| Cause | Mended by |
| --- | --- |
| The slots that a move left vacant, its arrivals and its dropped ghosts were taken for a *rate* of disorder. So the whole node sorted within a few steps, and often again. A second early sort also paused the anchors, and all pairs were searched afresh for 32 steps or more | `SortPlanner` is told of a move, and counts its waste as if that had built up over 64 steps |
| Blocks that the region had left kept their slots until the next plan | They are dropped in the step that empties them |
| Space that a node gained had no census, and so became **one block**, however large. One thread merged and stepped it. It was then cut up, with one more copy, and its links and pairs were lost again | Gained space is taken to be as dense as the region, up to a bound, and is cut before its agents come |
| Arrivals were fast agents, and visitors in the blocks round them. With over 40% of them a block gave up its anchors | A block that gains over 1/32 of its space is *renewed*: it anchors its arrivals at once, and keeps its slots, so no link is lost |
| Any change of blocks made all of the node's blocks show their state late, and wait for each other | Only renewed blocks do |
| **One thread took in a peer's whole frame,** at about 500 ns an agent, while seven waited | Each long section of migrants is a job |

Arrivals are not sorted. They come in the order that they had, and a sort just then would lose it, since it orders by links that are not yet known.

## The roofline

| ns of processors for a moved agent, by profile | Before | After | Least, with this codec |
| --- | ---: | ---: | ---: |
| Leaving its block, packing, unpacking, and taking a slot | 1,250 | 1,100 | 700: a save's 300 and 340, and a copy |
| Finding its links | 450 | 250 | 0, if they travelled |
| Sorts, and listing pairs | 3,200 | 270 | 100: its own pairs, once |
| Spread thin | 1,200 | | |
| All | 6,100 | 1,600 | 800 |

These come from two kinds of profile on a crowded machine, and are good to about a third. With 8 threads, and 80 bytes at each end, 1,600 ns would be 1.3 ns a byte; 3 to 6 were timed. A link of 166 MB/s, which the saves of the 240 reached, adds up to 6.
**So on such links the network is now half of the price, or more.** It is hidden only as far as a node's inside can step meanwhile.

## Timed

Two nodes of 8 threads on a quiet EPYC, 7.8 million agents, and moves of a fifth of a region, or 60 MB. Old (a7e07743) and new took turns, and all runs had the digest `167179a3`.
The figures are ms for 32 steps with one move, in each of three runs. With no move they took 1,740 to 2,170, and 1,910 in the median of twelve.

| Link | The move's steps | Old | New | What the move adds, by medians | ns a byte |
| --- | ---: | --- | --- | --- | --- |
| No limit | 1 | 2,975, 2,728, 3,402 | 2,303, 2,078, 2,093 | 1,065 to 183 | 18 to 3 |
| No limit | 4 | 2,727, 2,579, 3,116 | 2,157, 2,083, 2,057 | 817 to 173 | 14 to 3 |
| 166 MB/s | 1 | 3,415, 3,152, 3,406 | 2,740, 2,699, 2,712 | 1,496 to 802 | 25 to 13 |
| 166 MB/s | 4 | 2,859, 2,716, 2,766 | 2,448, 2,218, 2,360 | 856 to 450 | 14 to 8 |
| 166 MB/s | 16 | 2,594, 2,694, 2,694 | 2,591, 2,470, 2,579 | 784 to 669 | 12 to 10 |

The calm runs differ by 400 ms, so the last two columns are rough: against the quickest calm run, the second row is 16 to 6 ns. The aim of 1 ns is missed by far.
The benchmark is hard on the link, since the node that takes the agents then has the most work. A slow node that gives them has an inside to catch up with.

### Each cure by itself, and other models

A second series, with moves of 2 steps, no limit on the link, and 6.3 million agents (`49d1efcf`). Each row leaves out one cure. The figures are ms for 32 steps with one move, in three runs.

| | | Over the new engine's median of six |
| --- | --- | ---: |
| No move; old, then new | 1,403, 1,664, 1,433; 1,451, 1,648, 1,490 | |
| Old | 1,983, 2,301, 2,186 | 420 |
| **New,** first in each run; last | 1,721, 1,916, 1,784; 2,263, 1,751, 1,706 | |
| The sorts are not told of the move | 1,739, 1,911, 1,887 | 120 |
| Emptied blocks stay | 1,717, 2,002, 1,980 | 210 |
| Gained space is one block | 1,846, 2,051, 2,066 | 280 |
| Only new blocks are renewed | 1,849, 1,749, 1,955 | 80 |
| All blocks show late | 2,253, 1,744, 1,918 | 150 |
| One thread unpacks | 2,525, 1,798, 2,120 | 350 |

The machine's speed drifted by a tenth, and by a third in the first run, so **no single row is beyond the noise.** The whole is: against its own run's calm steps, a move added 580, 637 and 753 ms before, and 270, 268 and 294 after.
That is 13 against 5.5 ns a byte. The processors' time fell much less than in the profile, from 4,300 to 6,200 ns an agent to about 3,400. This move was half as large, and threads that wait spin; we did not find out which of those explains it.

- **`spheres` gains nothing:** a move added 371, 401 and 277 ms before, and 463, 286 and 406 after (`11033fa0`). Its migrants do not compress, so its frames are over three times as long for an agent. We suspect their copying by single threads, but took no profile.
- **Nor does `tumour`** at side 126, for 2,000 steps on 27 nodes of one thread: 45.0, 48.6 and 47.2 s before, and 51.7, 45.6 and 45.0 after (`a165882b`). The imbalance stays at 1.18.

## The 24 seconds

[real_balancer.cpp](experiments/slow_machines/real_balancer.cpp) puts the `Balancer` itself in the replay's loop. If a slow machine slows all its patches alike, it takes 263.7 s, as its copy does. So the rule was copied rightly, and the loss lies in what it is told.
If the lost time falls on a third of a node's patches, as it would when a host takes it from single threads, the balancer is worse than none. The real run's 287 s lie between the two. **That fits, but does not prove it:** the run kept no patches.

`CostModel` timed a machine by its typical patches. What the others took was then dropped as unproven, or, since typical patches make a cluster look quiet, believed at once as costly space and chased.
Now a cost beyond the counts must always last for three load reports, unless no slow machine could explain it, and until then it is charged to the machine.

| Modelled seconds; GB moved | Patches alike | Other patches in each report | In every eighth | Noise | 16 machines | 64 machines |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Old balancer, 10.4 ns and 2 steps | 264; 56 | 366; 260 | 351; 196 | 242 | 80, 76 | 78, 80 |
| Old balancer, 2.5 ns and half a step | 234; 83 | 276; 308 | 277; 311 | 240 | 78, 75 | 77, 77 |
| **New balancer,** the same price | 231; 73 | 237; 100 | 254; 332 | 243 | 77, 74 | 77, 77 |
| New, 3 ns and one step | 240; 67 | 238; 122 | 256; 214 | 242 | 77, 74 | 77, 78 |
| New, 7 ns and one step | 255; 73 | 265; 121 | 294; 183 | 247 | 78, 75 | 77, 78 |

Differences under 3% mean nothing. Threads that stay slow for eight reports are still taken for costly space.

**The price.** The balancer counts bytes as a node holds them, which is four times what `cortex` sends. Its first guess of 12 ns was thus 57 ns for a byte sent, and its floor of 0.5 was 2.4. The guess now falls with the nodes' threads, to 3.25 with eight, and the floor is 0.1.

**A share that did not come back.** A node with half a share costs fifteen others 3%, which is inside the dead band, so no move was ever proposed. One is now, if a node is four bands under the mean. In the toy, one of 16 is slow for 80 steps:

| Its share after 600, 1,000 and 2,000 steps | Old | New |
| --- | --- | --- |
| 1.8 times slower | 0.57, 0.57, 0.57 | 0.57, 0.81, 0.95 |
| 2.4 times, on noisy machines | 0.51, 0.51, 0.51 | 0.62, 0.80, 0.91 |

That is still slow, but the move costs about 8 steps, and gains 0.03 of each.

## What lost

| Tried | |
| --- | --- |
| Many thin strides, to hide the link | Each costs about 0.35 of a step, since the blocks at the face and those round them list their pairs anew. Sixteen lost to four, so a stride still carries about four steps' time |
| Also sizing a machine by its last 8 to 25 steps | 226 to 235 s against 231 to 235, and it chased noise and wanderers in the toy's tests |
| A memory of 100 steps; trusting a gain for 40 or 50 | No gain |
| A fixed price of one step or half, in place of two | No gain, and it chased noise |
| Also proposing a shift that leaves a quarter or half of the imbalance | It moves a third of the bytes, but the times are no better: 250 and 274 s against 255 |
| Packing without the digest | 4% of a move's processor time. Not kept |

**Not built:** sending a slice ahead, and letting the taker catch up from logged frames. It would hide the link, but the slice is then stepped twice, and the peers must log a border that does not yet exist. It is the next thing to try if real links prove slow.
