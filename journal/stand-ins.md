# Stand-ins replay a lost region

**The problem.** A machine that was lost without notice sent every node back to the last save. With a kill every 30 s, eight nodes of a million agents kept 49% of their speed, and with one every 10 s, 14%
([churn-timeline.md](churn-timeline.md)). One node that replays the region alone takes as long as that rollback ([recovery-points.md](recovery-points.md)). So the waiting nodes must share the work.

**The design.** To the cluster, a replacement, the *heir*, takes the lost node's index and place in an epoch that [adopts](adoption.md) the survivors. They send it their logs, and wait.
The stand-ins are the heir's own affair. It deals the logged frames out to them, and reports the sum of their steps as its own. In the last step that every survivor has completed, a jump of the layout gives it all their agents.

| Part | Where |
| --- | --- |
| The protocol, in six steps | `exchange/replay.hpp` |
| The layouts with the stand-ins in them | `exchange/cast.hpp` |
| A frame for the lost node, cut up | `exchange/dealer.hpp` |
| The check of that, by other code | `exchange/deal_check.hpp` |
| What survivors had from the lost node | `exchange/witness.hpp` |
| Sums, rows and chunks, from a stand-in to the heir | `exchange/account.hpp` |
| A node as survivor, host or heir | `cluster/node/participant_replay.cpp` |
| Replay or rollback; heirs, hosts and cells | `coordinator/epochs/casting.hpp` |

## What was weighed

A prototype had the stand-ins go on playing the lost node, while an heir caught up beside them from the next save. It lost a region 600 times with equal digests, but had no coordinator, sockets or recording.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How long stand-ins live | Until the survivors' step | Until an heir has caught up, as in the prototype. That spares the jump, and serves a run with no replacement. But every peer must then join frames, and hosts must save, record and report loads for their guests, and do two jobs for half a minute |
| Who cuts the frames up | The heir | Each peer. The heir has the whole frames anyway, to keep its tables of ghosts, so it can check the deal. Its link carries all that is dealt |
| How the heir gets the state | As migrants, in one ordinary step | As a captured state. The heir would lack the rim of that state, which is in no frame and no save |
| What is checked | All inputs of each stand-in, in each step | A digest of the lost node, which would cost a calm run a step or two each time. Hashes of its outputs alone miss a wrong field that no neighbour sees |
| Who hashes the lost node's outputs | Its sender, into a section of the frame | The receiver, which would have to unpack migrants twice |
| One stand-in with no dealing | Not built | It would serve substances and moves of any length, but is no quicker than a rollback |
| A save that is under way | The stand-ins capture it, and the heir stores it | To drop it. A named step must be saved, and survivors cannot capture it again |
| A second fault before the next save | A rollback | Another replay. A survivor may have taken frames from an heir that was never confirmed |

## Invariants

1. Nothing reaches a survivor from a stand-in, and nothing from the heir until the deals of all states are checked.
2. No report of the heir's counts until its hashes equal the survivors'. So no step is announced, and no save committed.
3. Each link takes one frame for each state and round. The heir's first is a key frame. Frames of the lost node name an ended epoch, and are refused.
4. No plan that any node has seen changes. If the lost node went further than any survivor was told to, all roll back.
5. A save has one list of shards. If a manifest with the lost node's part may exist, all roll back. Its stray shards are deleted once the heir's are listed.
6. A copy on a lost node does not count, even if that is back under its name. The step is announced once those copies are made again.
7. A segment that is under way repeats no earlier one, since the lost node took its rows of that away.

## Wrong guesses

- **That a block's chunks follow the report of the state before.** Blocks run ahead, so a stand-in put chunks into the account of an earlier state.
- **That frames can be sent from inside `receive`.** The router delivers held frames under the lock that sending takes.
- **That the loop runs tasks in the order posted.** With a hint of one thread, Asio keeps what a task posts in a private queue. A frame of the compute thread overtook a log of 217 frames, on real processes only.
  The same race was there for an heir with notice, and for an adoption.
- **That the lost node's files go with its epoch.** They carry the id of a save that is then committed. The simulator found them on its disks long after the end, and a second manifest beside them.

## Measured

All on one machine with a load of 40 to 85, so these are rough. **The bars of issue 70, 70% and 38% of the calm speed, were not measured.**

| Cortex, 8 nodes, 7 stand-ins | Steps replayed | Replay | The same steps, calm |
| --- | --- | --- | --- |
| A million agents a node | 135 | 5.1 s | 29 s |
| A million agents a node | 21 | 2.8 s | 4.6 s |

About 2.3 s of a replay is fixed. Stand-ins load in 0.2 to 0.7 s. A lost coordinator adds 5.5 s for the election.

By one profile, counting their own symbols only, the check of the deal took the heir 0.27 s in a replay of 60 steps and 7.1 s, and the witness took 0.03% of the whole run.
That run, at a load of 150, also showed the worst gap: a second node was killed 7 s after the replay, before any save, and all went back to the save before both.

## Tested

- `tests/unit/exchange/replay_test.cpp`: one or two losses at random steps, with 1 to 7 stand-ins in random cells, against the reference at every step. Links break at different steps, and between a near frame and the far ones, while cuts glide and jump.
- `tests/unit/cluster/lost_regions_test.cpp`: whole clusters. A node is killed, silent, restarted, wiped or the coordinator, at six moments of a save. Five kinds of second fault come at four moments of a replay.
- The simulator's seeds from 140,000,000, where half of the losses are followed by any fault in the replay. `FrameAuditor` checks invariants 1 and 3 on every frame of every seed.
- `tests/system/test_lost_regions.py`: real processes, with recorded rows against the reference's.

Six bugs were planted in the dealer, for 15 runs each: no ghosts of migrants, always or in one step; two kinds of short sight; messages dealt with no regard to moves; deposits dropped in one step.
The check of the deal stopped 55 of the 90 runs, and the rest ended right. With the check off, the witness stopped 35, and **6 ended wrong with no failure**. One such bug is kept as `tests/planted/t-migrant-unseen-by-stand-in.patch`.

## What is left

- **With no replacement, all roll back.** The heir would have to be a guest on a survivor, and then be drained. A topology cannot list one process twice, and saves, sessions and ownership all go by names.
- **Models with no `longest_move` roll back,** and that is the default. The heir could read its count of far senders from the logged tally, and pass it on. Models with a solver need an heir that replays alone.
- The heir takes the whole region in one step, and all wait for that. It needs room for the agents twice.
- The rim that a stand-in loads from the save, by `Introducer`, is outside the check of the deal.
- A second loss before the next save is a rollback. So is a loss while a save is being committed, or after a join or a hand-over with no save since.
- A node that is alive, and only set aside as unreliable, is not replayed.
- A replacement that follows a young one which failed is set aside for a term, as before. The run then rolls back without it.
- A machine that restarts at its address after a power cut may have stale connections, which cost the replay.
- Recorded rows wait for nobody on their way from the stand-ins to the heir, whose memory limit bounds them.
- No test has a replay with fragments, which need a frame of 32 MB; the last step of a large region has them. Nothing was measured with more than one thread a node. [On 64 real machines](lost-machines-on-64.md) a replay cost 10 s, and gained nothing over a rollback.
