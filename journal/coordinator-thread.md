# A thread for the coordinator, and what its turns cost

The aim, that no turn of the coordinator's loop takes over 50 ms on 8,000 nodes, is missed.

**The problem.** The coordinator shares its node's loop, so a long turn delays that node's halos and its own lease. The simulator charged nothing for such work, and nothing had measured it.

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

## What remains

- Move to the background thread whatever handles a whole manifest or layout: the first layout, `Begin` and the catalogue with their serialised manifests, and the balancer's advice.
- Split the taking of a save (`count_copies`, `credit`, `pairs_in`) and the recounting of one state over turns.
- Find the turn of 1,242 ms. It may be the old coordinator freeing its index, which grows with nodes times kept steps.
- The prices that the simulator charges are estimates, and are below these figures.
- The thread has run only in unit tests and in the simulator, where 387 schedules passed before the changes above. It has seen neither real processes nor ThreadSanitizer.
