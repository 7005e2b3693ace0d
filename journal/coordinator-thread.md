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

## What remains

A profile on 8,000 nodes shows no single cause. Roughly, in ms for each time that it is done:

| Work | ms | Cure |
| --- | --- | --- |
| A catalogue: locating and serialising a manifest | 320 | The background thread |
| `Begin`, with its manifest | 240 | The same |
| The balancer's advice | 90 | The same, which makes its advice a step or two older |
| Taking a save: `credit` and `count_copies` | 200 | Do it for each node's part as that arrives |
| Planning the next save: `pairs_in` and the disks' room | 80 | Numbers for nodes, in place of names |

The prices that the simulator charges are estimates, and are below these figures.
