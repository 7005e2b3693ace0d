# Knowing who is there

*The figures were recorded in 0ce724e, bd0d679, da01a7b, ceef80a and 3a68d03, and none is of later code.*

**The problem.** Stepping must resume within 30 s of a machine's loss. A busy one-core node must not be taken
for dead. At 1,000 nodes, the coordinator and etcd may each use 20% of a core.

## Leases or heartbeats

The starting design gave every node a lease in etcd. `experiments/membership_cost.py` compares that with
heartbeats sent straight to the coordinator: 500 nodes, once a second each, on one machine that was busy
(load 30-45 on 32 cores).

| | etcd, % of a core | Coordinator's node |
| --- | --- | --- |
| A lease each, by the JSON API; one member, no TLS | 73 and 94 (two runs) | not measured |
| Heartbeats and their answers, over TLS | 2.6-3.3 for each of three members | 7.1 |

So only the coordinator has a lease, and the others ask etcd who leads only while they hear nobody. The
members are the coordinator's own knowledge, and a successor learns them anew. That is safe, because nothing
but speed depends on who is thought to be alive.

7% is still too much for a node that also steps, since all wait for the slowest. The interval is therefore
4 ms for each node, from 1 s up to 4 s: 250 heartbeats a second at 1,000 nodes. A node is dropped 3.5 s after
its heartbeat was due.

## What ends an epoch

| Sign | Then |
| --- | --- |
| Silence | The node is dropped |
| A connection breaks | Its node is called. If that fails too, it is dropped at once |
| A node has waited 8 s for a peer that answers no probe | If both answer the coordinator, one is set aside for 30 s, then 60 s, and so on |
| A node's links break twice in a minute | The same |
| A gap in plans or reports, a bad frame, a failed save or restore | A new epoch, after a growing pause if it repeats |
| Every node has been waiting for 30 s | A new epoch |
| More nodes tell etcd that they cannot hear the coordinator than it hears | It resigns |

There is no limit on how long a step may take: a node that computes says so in its heartbeats.
(One agent's rule [has since been given one](runaway-rules.md).)

(Setting aside [has since changed](unreliable-nodes.md), and so has [what follows a broken link](broken-links.md).) Every ending is followed by a roll call. When each node has answered or been dropped, the coordinator knows
who is there, what each holds, and that none is still in the old epoch. Only then is blame given, so the
twenty neighbours of a dead node are not punished for their broken links.

From the fault to the first progress that a client sees, with 5 local nodes and 54,000 agents, one run each
(load 100 on 32 cores):

| | Killed | Frozen |
| --- | --- | --- |
| An ordinary node | 0.4 s | 4.6 s |
| The coordinator | 1.8 s (it was started again, and took its own key back) | 6.7 s |

## Wrong guesses

- **A heartbeat waited for the vault's inventory**, which queues behind the disk's other work. A slow disk
  would have looked like a death. It now sends what the vault last knew, and the disk is scanned beside it.
- **A fixed time-out is enough.** 250 nodes shared a few cores of an overloaded machine. Some were silent for
  over 4.5 s at the start of each epoch, I believe while making their connections, and the run rolled back four
  times before its first step. Now, when a dropped node turns out to have been only late,
  its lateness and a quarter is borne for two minutes, up to 15 s. The price is that a real loss just after
  a short pause is noticed later. I have not repeated that run on an equally overloaded machine.
- **Every epoch should start with fresh connections.** That fed the same storm. Over the same 1,000
  simulated schedules, closing them all gave 3,037 epochs; closing them only on nodes that had been dropped
  gave 3,114, since a stale connection now and then costs one more. I chose the second, and also close any
  that is clogged.
