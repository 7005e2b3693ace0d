# Links that stay broken, and nodes that cannot load the model

**The problem.** An independent test cut two pairs of nodes apart, while the coordinator reached all. Restores failed in a loop, nobody was
set aside, and nothing was saved in 240 s. A failed restore named no peer, so [probation](unreliable-nodes.md) had nobody to blame. And leaving a
node out does not help when it holds the only copies that are left to read.

To see how wide the gap was, we tried all 63 graphs of one-way cuts among four followers (`broken_links_test.cpp`). In 30 the run took over a minute or more
than two rollbacks, and in 6 of those it had not finished after ten minutes. Now none does. Of 60 new schedules of the simulation, 28 failed: 6 for
broken links, and 22 because one node could not load the model.

## Learning which links are broken

Only the last row was built. The others were weighed on paper.

| Option | |
| --- | --- |
| Name the holder in a failed restore, and leave the rest to probation | Each link costs a rollback of 8 to 16 s. A term of 20 s ends before the third is found, and each retry costs another rollback |
| All nodes probe each other all the time | Half a million connections on 1,000 nodes, for a rare fault |
| **Probe after a fault that no lost node explains** | One round trip if all is well, and 4 s if not. Up to 64 members all probe. Beyond that the two suspects do, and then whoever is found at an end of a broken link |

A node goes on probing the peers that did not answer, and lists them in its heartbeats. So a mended link is noticed without risking an epoch, and a new
coordinator knows at once. Probes alone would miss a link that comes and goes. So one that has ended an epoch is also *distrusted* until it has been
sound for 20 s, then 40 s, and so on. Probation remains for nodes whose connections keep breaking although every probe is answered.

## Choosing the nodes

Any two nodes may become neighbours when cuts move, so the crew is a clique of sound links: first with enough machines for the copies, then with the most
memory. Dropping the node with the most broken links, again and again, can miss the only clique that is large enough. So that is only the first
answer of a bounded branch and bound. Boost's Bron-Kerbosch lists every maximal clique, of which *k* broken pairs make 2^*k*, and has no bound.
If no clique will do, all nodes are tried as before, since the broken links may not be needed.

## Reaching the copies

A piece whose holders are all out of some stepper's reach is first copied, by the ordinary repair, to a member that reaches both sides. The coordinator
always does. If that fails for a minute, as when its disk is full, the run falls back on the newest state within reach.

## What the simulation then found

We had thought the work done when the 63 graphs passed. The simulation cuts up to all links but those of one machine, which need not be the coordinator.

| Seeds | What stood | Now |
| --- | --- | --- |
| 600000314, 600000399 | A coordinator that heard a minority resigned, and those that heard no coordinator stood first. So the role went round the badly linked nodes every 10 s, and never came to the one that reached all | It has its members probe the unheard, and passes the role to one that reaches all its members and more. With none it stays, unless the run has lacked nodes for 20 s or there is no run |
| 600000075, 600000094 | etcd was founded again and again on three keepers that could not reach each other | After a failed founding the steward is a member |
| 600001090 | Four of five etcd members reached only the fifth. All four were stopped at once, so no quorum could remove them | Running members go one at a time |
| 600001104 | Commits went by way of a third node and took 3 s. The client repeated its `resume` each second, and each was carried out anew | The coordinator remembers it until it has answered |
| 600001885, 600010003 | A coordinator that could not reach the steward tried the witnesses in a fixed order. The one that it reached came after 3.5 s, and clients wait 3 s for its proof of office | It begins with the one that passed on the last answer. We first took the node that it asks for news, which mended the first seed only |
| 600000055, 600000063 | The one machine that reached all was no witness, and no witness reached most witnesses | **Not solved.** Only a witness can stand for steward, so the cluster waits and says why |

For the last row the test was changed, since it had assumed that the witnesses could agree. It makes the same cuts. Where no witness reaches most
witnesses, and a minute later every node says that it waits, it mends the fewest links that give one witness a majority. It then demands the same progress as before.

## Nodes that reach no etcd member

In seed 600200008 the two nodes that held the state reached neither the coordinator nor an etcd member. So they could not complain, and the coordinator
looked for no successor, although one node reached all. Nor could they have found a successor, since only the store said who leads.

| Option | |
| --- | --- |
| Put an etcd member on the node that reaches all | Our first guess, since the steward kept trying one learner that could not reach the members. That was a bug, and volunteers now take turns. But it helps only if a member is to be replaced, and here not for 90 s |
| Pass requests to the store on through other nodes | A second way into the store, with its own leases and time-outs. Not built |
| **The coordinator calls on the nodes that it misses** | Chosen. The seed's run goes on after 59 s |

The roster remembers *absentees*: nodes that were dropped, or were in the last epoch or link test. Once the run has lacked nodes for 20 s, the coordinator sends
the latest 64 a pulse, and has its members probe them. No quorum is involved, and the role is still won in the store. A node accepts such an invitation only
while it hears no coordinator, and only from one that is later than the last that it followed. The store could have told it the same in a slow answer, so no new state arises.

An absentee that answers probes may still be unable to join, so it counts for a successor only if it does not answer the coordinator's own. Our first form also moved the role when
a node returned and answered a follower first. The difference must now last 5 s.

A node that *restarts* while it reaches no etcd member has followed nobody, and accepts no invitation. It now [asks the witnesses](bugs/h5-nodes-that-cannot-rejoin.md).

## Broken links that no step needs

In seed 600300596 the world was so small that the steps used no broken link. So no epoch ended, and no link was tested, but each save waited 32 s for holders that were out of reach.
Heartbeats now count the calls that a node's vault has given up in this epoch. If the count has risen when a save ends, the links are tested, and other nodes take over with no rollback.
Testing at the first such call would be sooner by one save. But a node that dies during a save causes those too, and all pairs would then connect in the middle of the recovery.

## A node that cannot load the model

That failed the run at once, although a joiner may only lack a library. Now the node says so in its heartbeats, and is left out. The coordinator sends it
the plug-in again after 5 s, 10 s and so on, to try beside the run, so it costs one rollback in all. The retries grow rarer because each failed load leaks a descriptor.

The coordinator needs the model too. If it only resigned, a model that no node can load would go through one election for each node. So it has all
members try, and resigns if one can. The run fails if none can and no node has joined for 15 s. We first waited only until the roster had settled, which takes 2 s,
and seed 600000771 failed a run before the sound nodes had found the new coordinator.

**Tests.** `BrokenLinks` and `UnloadableModel`. The kills from outside are in [runaway-rules.md](runaway-rules.md).
