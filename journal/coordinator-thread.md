# A thread for the coordinator, and what its turns cost

The aim, that no turn of the coordinator's loop takes over 50 ms on 2,000 and 8,000 nodes, **is missed.**

**The problem.** The coordinator shared its node's loop, so a long turn delayed that node's halos and its own lease. The simulator charged nothing for such work, and nothing had measured it.

**The design.** A `SideLoop` is a second loop with the first one's clock. In a process it is one thread. In the simulator its tasks wait for the time that earlier ones were *charged*, so schedules still repeat.
`CoordinatorHost` gives the coordinator a network, a store and keepers that post to the node's loop. The two share only the model cache, under a lock. A coordinator that does not answer its node for 30 s resigns.

| Weighed, and not built | Why not |
| --- | --- |
| A port and connections of its own | Every cluster file and firewall would change |
| A second checkpoint store on the node's bulk lane | Replies would have to be sorted between two stores, and damaged messages counted in both |
| Charge the simulator with real processor time | A seed would no longer repeat |

## Figures

`bench_coordinator` drives a real coordinator with pretended nodes: an import of four shards a node, kept steps, the loss of the coordinator and of a node, the repair, and a reader.
These are single runs, with three times as many busy threads as cores, so the times are probably too high. They are the longest turn of each stage, in ms of the thread's processor time.

| Stage | 2,000 nodes, 1,000 kept steps | 8,000 nodes, 10 kept steps | The same before the changes below |
| --- | --- | --- | --- |
| Nodes join, and an import is admitted | 122 | 731 | 830 to 990 |
| The run keeps its steps | 102 (208 of 2.4 million turns over 50) | 330 | 310 to 366 |
| A new coordinator recovers, and repairs | 1,242 | 355 | 321 to 433 |
| A reader opens the last step and the import | 117 | 479 | 465 to 472 |
| The largest metadata, in bytes | 11,666 | 1,039 | 1,039 |

The run of 8,000 nodes with 1,000 kept steps was not finished. The metadata's growth is the latest history, which is bounded at 64 KiB.

Counting machines by a hash, keeping a state's files side by side, and ending two scans of the members early together cut the recovery's work from 19 s to 11 s. They did not shorten the longest turns.

**The wrong guess** was that a turn which is linear in the nodes would be short enough. A pass costs about a microsecond for each shard or member, a state has 32,000 shards, and a turn makes several passes.

## What grew faster than the nodes

| Work | Grew with | Now |
| --- | --- | --- |
| Freeing the index of copies when the role ends | Nodes times kept steps | On the background thread |
| The matrix of broken links, made at each change of the members and read for each launch | The square of the nodes | Made only if a link is broken, or after a test of links |
| Seeking an heir for each node that is dropped | The square, if many go at once | Only if a stranger has come since it was heard |

Members are also found by a hash, and a choice of nodes no longer builds the same set four times. The changes were measured only together, once, at four busy threads a core:

| Longest turn, ms | 2,000 nodes, 1,000 kept steps | 8,000 nodes, 10 kept steps |
| --- | --- | --- |
| Nodes join, and an import is admitted | 154 | 715 |
| The run keeps its steps | 117 (460 of 2.4 million turns over 50) | 288 |
| A new coordinator recovers, and repairs | 188 | 617 |
| A reader opens the last step and the import | 111 | 372 |

So the turn of 1,242 ms has gone, and the rest is no better within the noise.

## A profile of the long turns alone

Samples were cut out of a profile by the times at which the benchmark logs a long turn. Each change's own part of such a turn, in ms on 8,000 nodes, from one profile before and one after, on a busy machine:

| Change | Before | After |
| --- | ---: | ---: |
| A manifest's shards are serialised through one message, where each had its own: for `Begin`; for a reader | 130; 194 | 34; 24 |
| The cuts of an import's layout are found by the loads' faces, and not by fifty halvings | 312 | 160 |
| The relay copies no manifest while all links are sound | 14 to 38 | none |

The profile after also had glibc's fast bins off, since `malloc_consolidate` took up to 50 ms of a turn. That was a wrong guess: side by side on 2,000 nodes, no stage's longest turn changed beyond the noise. They stay on.

The two commits then ran side by side, at two busy threads a core. The metadata took at most 11,668 bytes.

| Longest turn, ms | 2,000 nodes, 1,000 kept steps: e8c394ef | bf3dbf1b | 8,000 nodes, 10 kept steps: e8c394ef | bf3dbf1b |
| --- | --- | --- | --- | --- |
| Nodes join, and an import is admitted | 121 | 50 | 488, 622, 701 | 283, 284, 398 |
| The run keeps its steps | 91 | 96 (213 of 2.4 million turns over 50) | 244, 282, 296 | 191, 239, 232 |
| A new coordinator recovers, and repairs | 214 | 221 | 398, 331, 387 | 225, 312, 319 |
| A reader opens the last step and the import | 151 | 89 | 368, 405, 393 | 266, 281, 204 |

So the longest turn on 8,000 nodes has halved, and **on 2,000 it is no shorter.** That turn was not profiled; with 30 kept steps, its stage's longest is 57 to 72 ms.

## What remains

No single cause is left. On 8,000 nodes, in ms for each time that it is done:

| Work | ms | Cure |
| --- | --- | --- |
| The balancer's advice. On 2,000 nodes it is the longest turn while the run steps: 70 to 120 ms when it weighs new cuts | 180 | Another thread, which makes its advice a step or two older |
| A launch: the layout, locating 32,000 shards, and choosing the nodes | 140 to 350 | Another thread, on a copy of the index |
| `Begin`, of which a third is copying it for 32 children | 120 | Messages that share their bytes |
| Taking a save: `credit` and `count_copies` | 110 to 130 | Do it for each node's part as that arrives |
| A catalogue | 100 | Another thread |
| `halo status`, and a look at the worker set | 40 to 60 each | Numbers for nodes, in place of names |

Even one answer to `halo status` is at the bar, so meeting it on 8,000 nodes takes all of these. None was built: a node is dropped after 7.5 s, and plans run at least 0.8 s ahead, so such a turn ends no epoch.
On machines of one core [the sum of the turns](a-thousand-machines.md#500-machines) matters more than the longest.

The prices that the simulator charges are estimates, and are below these figures.

**`src/cluster` is not shorter than ae355da's 17,671 lines.** A count of each name's uses found no function, member or field of a message that is dead. Runs of four repeated lines were constants, members and constructors' arguments;
14 overloads of `seal` became one template. Of the 2,950 lines of growth, 740 are in `node/`, 560 in `suspects/`, 530 in `facts/` and 420 in the coordinator's own folder.
