# A replacement catches up beside the run

**The problem.** With 30 s of notice every 15 to 30 s, a run kept 51 to 73% of its speed. The region glided to the survivors, the deadline then forced a save and a restore
anyway, and the replacement's share glided back. In one run of `cortex` on four nodes, six notices cost seven glides and four restores.

**The design.** A step is a pure function of a region and its peers' frames. So a second stepper, the *heir*, can load the region from a save and take the same steps from copies of the same frames,
while nobody waits for it. It then takes the node's index and place. No cut moves, and no other node restores.

| Part | Where |
| --- | --- |
| The protocol, in four steps | `exchange/heirs.hpp` |
| Logs, and who gets which frame | `exchange/links.hpp` |
| The frames of the saved state | `exchange/introducer.hpp`, `Solver::load_margins` |
| The two digests | `Stepper::Parts::digest_last_state` |
| A node as heir, leaver or peer | `cluster/node/participant_heirs.cpp`, `participant_tree.cpp` |
| An heir's stages, and its messages | `coordinator/epochs/hand_overs.hpp` |
| Heir, glide or save; when to take over | `coordinator/epochs/departures.hpp` |
| Spares | `WorkerSetChooser::with_spares` |

Every stepper of an epoch has an id: its node's index, or a fresh number for an heir. Layouts, the solver and load reports go on naming indices. Frames, routes, reports, tables of ghosts and
shards' names go by ids. So an heir's first frame or report may overtake its node's last, on another connection, and nothing needs ordering.

## Invariants

1. Nothing that an heir computes leaves it, as a frame, a report or a chunk, until its digest of the node's last state equals the node's. It opens no later stage until then.
2. Until a topology names it, nobody waits for an heir, and no failure of it or of its links ends the epoch. After that, any does.
3. A log begins with a key frame and has no gap. One that is dropped, for memory or a broken link, is never resumed, and its heir is dismissed.
4. Each state of a region has one source of frames. The first frame of a new source is a key frame.
5. No node leaves the tree while a log waits to be sent, since it would get no plan that says to. No heir takes over before it has passed every earlier change of the topology.
6. A step's rows are stored by whoever saves the segment's last step. The heir drops its rows at each of the node's saves, the node drops its open segment, and the next segment repeats no earlier one.

## What was weighed

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| From which save | A fresh one, hurried | The last one. An heir gains only the time that its node waits. At a quarter, the mean age of a calm run's save, 5 s or more, takes 15 s or more to make up |
| When to log | From that save, and only for the leaving nodes | Always. Nothing would read those logs yet, and a calm run now pays no copy and no key frame |
| When to compare | Before the heir's first step of its own, at the heir | At the coordinator, with saves held back. A wrong heir could then make a peer's rule fail, or the ledger, and so fail the run |
| How to get the digests | A pass over the blocks, which are at rest on both sides | A second save, which costs every node seven steps. Or a flag on the last stage, which is open by the time that the change is planned |
| Where the heir is meanwhile | Outside the tree, with its plans from the coordinator | In the tree with no space, where its failure would cost a rollback |
| Its ghosts for the saved state | From the save, clipped to a rim by the replicas | From the peers at each save, which every calm save would pay for |
| An heir that does not catch up | It takes over, and the run waits for its lag | A glide and a glide back, which cost more than a lag of some seconds |
| A node that comes with nobody leaving | It joins at once, unless it is started as a spare | A wait in case somebody leaves, which would slow every plain join |

An heir encodes no ghosts while it catches up, which makes it a little quicker than its node. It also means that its first frames are key frames by themselves.

A leaver with a deadline waits a fifth of its time for a replacement, and 6 s at most. It steps meanwhile, so that costs the run nothing. The limit was 20 s at first, which held up every plain restart with a long grace period. With no heir, a forecast chooses between a glide and a save. The three constants of
that forecast are guesses from earlier measurements: a region's move stalls its receiver for 24 to 35 steps, a capture takes 7, and a load with its first step 20. They have not been fitted.

## Wrong guesses

- **That the solver's frames could just be logged.** A multigrid sends the equations of its coarse levels only in its first cycle, and keeps their tiles while the cuts move a little. A fresh heir would read
  messages of the wrong length. So at a key frame every node builds its solver's workspace anew. Its frames are also filed by state now, and not only by sender.
- **That a node which has handed over is done.** It may still have a log for another node's heir. The first test of overlapping hand-overs stalled on that, hence invariant 5.
- **That an heir which no longer gains is slow.** One whose link was cut did not gain either, took over, and cost a rollback. It must now have stepped lately.

## Measured

On a shared machine of 32 cores with a load of 20 to 80, so only the counts are sure. Four nodes of one thread; one that did not coordinate got SIGTERM every 20 s, and its replacement started then. One run each, with equal digests.

| | Notices | Glides | Restores | Heirs' lags when they took over, steps | Time of a calm run over this one's |
| --- | ---: | ---: | ---: | --- | ---: |
| `cortex`, scale 3, steps 1000 to 2000, by 0.3.0 | 6 | 7 | 4 | | 57% |
| The same, with heirs | 3 | 0 | 0 | 2, 2, 2 | 113%, which is the noise |
| `spheres`, 2 million, 2400 steps, with heirs | 6 | 0 | 0 | 19, 2, 13, 2, 2, 2 | 97% |

From the notice to the node's end took 4 to 8 s. In a third run, of `spheres` on three nodes with steps of 0.06 s, four notices left 95%. The heirs waited 0.04 to 0.14 s for the two digests,
so the check costs one or two steps.

## Tested

- `tests/unit/exchange/heir_test.cpp`: two or three hand-overs at random, overlapping steps, against the reference at every step. It has all 30 awkward states, substances, links and moves of any length, while cuts glide and jump.
- `tests/unit/cluster/hand_overs_test.cpp`: whole clusters. The heir, the leaver, a peer, the coordinator or a link fails at each of seven stages.
- The simulator's seeds from 970,000,000, where most faults are aimed at hand-overs, and `FrameAuditor` checks invariants 1, 3 and 4 on every frame.
- `tests/system/test_heirs.py`: real processes, with recorded rows against the reference's.

Six bugs were planted by hand, and each was caught: no key frame; no fresh solver; half of the rim's ghosts, which the digests found; tables keyed without the stepper; the heir's rows not dropped at a save; a segment repeated after a hand-over.

## What is left

- The coordinator's heir, and frames that are sent again, came with [adoption](adoption.md). Since then all nodes always log.
- **Stand-ins** are steppers with ids of their own, several to a process: a frame already names the stepper that it is for. `Introducer` and `space_to_load` work for any box of a layout. The plans that wait in `HandOver` must come from a log that the nodes keep.
- The digests cover the region's state, and not the rows that the heir recorded on its way there.
- Frames that an heir has yet to work through are bounded only by its memory limit, at which it fails.
- If a substance is metered and moves may be of any length, the rim is the whole world, and the heir reads all of the save.
- Nothing was measured on a quiet machine, with more than four real nodes stepping, or over a real network. `bench/churn.py --faults notice:22` is the benchmark.

The change adds about 1,750 lines to `src`, and deletes 300.
