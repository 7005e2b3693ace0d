# The journal

Why halo is as it is: one entry for each decision, with the options that lost, their figures, and the wrong
guesses. An entry tells of the code as it was when the decision was made. The programs behind the figures are in
[experiments/](experiments), and are not part of the build. Each patch there begins with the commit to which it applies.

The design decisions come first, each marked as current, or with the entry that superseded it. [Checks](#checking-it) and [bugs](#bugs) follow. Older entries use older nouns, which [the-fields-words.md](the-fields-words.md) translates.
To learn today's design, read [neighbour-order](neighbour-order.md), [stable-slots](stable-slots.md), [kept-pairs](kept-pairs.md), [rules-on-lanes](rules-on-lanes.md), [slack](slack.md),
[streamed-saves](streamed-saves.md), [commit-protocol](commit-protocol.md) and [etcd-old-disks](etcd-old-disks.md).

## The same bits

| Entry | Decision | Stands |
| --- | --- | --- |
| [neighbour-order.md](neighbour-order.md) | Neighbours come in order of id, so a rule's plain sum is the same on every layout | Current |
| [exact-sums.md](exact-sums.md) | Observables and deposits are summed so that their order does not matter | Current |
| [ids.md](ids.md) | Ids of 128 bits, from the generator that makes the random numbers | Current |
| [positions.md](positions.md) | Doubles in memory, and fixed point as a rule about their values | Current |
| [portable-maths.md](portable-maths.md) | The C library's `exp` and `sin` differ between processors; vectorising SLEEF's | Superseded in part: [w1-no-vectoriser](bugs/w1-no-vectoriser.md) |
| [skipped-rounding.md](skipped-rounding.md) | g++ 12 skips the rounding in `double(float(x))`, and made `cortex`'s larger digests wrong | Superseded in part: [w1-no-vectoriser](bugs/w1-no-vectoriser.md) |
| [no-promises.md](no-promises.md) | Pair terms stay vectorised with no promise to the compiler about a model's code | Superseded: [w1-no-vectoriser](bugs/w1-no-vectoriser.md) |
| [signed-zeros.md](signed-zeros.md) | Where g++ and clang++ give a zero or a NaN the wrong sign, and a flag that did more harm | Current |
| [plain-build.md](plain-build.md) | The reference runs a second build of the rules, which travels inside the plug-in | Current |
| [digest.md](digest.md) | A state's digest is a sum of hashes | Current |
| [feedback.md](feedback.md) | Reading earlier observables, doses and endings, with no barrier | Current |
| [model-plugins.md](model-plugins.md) | Compiling a user's model, and refusing one that is impure | Current |
| [silent-mistakes.md](silent-mistakes.md) | Errors and warnings for what gave a wrong answer with exit code 0 | Current |
| [shared-writes.md](shared-writes.md) | What rules share is read-only after `setup`, and locals start as zero | Current |
| [deposits-in-sub-steps.md](deposits-in-sub-steps.md) | Each sub-step of a grid takes its share of secretion and uptake | Current |
| [holds.md](holds.md) | Fixed voxels that change in time, and doses that would vanish | Current |
| [one-identity.md](one-identity.md) | One identity for a run, and one comparison | Current |
| [past-treatments.md](past-treatments.md) | A branch that would be its own control is refused | Current |
| [cleared-padding.md](cleared-padding.md) | Told to zero locals, g++ 12 zeroed data in place of padding | Current |
| [included-data.md](included-data.md) | What C++ misreads in an included table, and why clean ones are still taken | Current |
| [initialisation.md](initialisation.md) | Statics that keep their first caller's value, and members that a constructor leaves unset | Current |
| [unread-statics.md](unread-statics.md) | How a run tells the statics that halo has checked from those of other code, which must be reached in `setup` | Current |
| [cheaper-model-builds.md](cheaper-model-builds.md) | Precompiled headers, one compilation for one text, and why the two probes stay apart | Current |
| [a-branch-says-so.md](a-branch-says-so.md) | Where a branch records its origins and their changes | Current |
| [unrecorded-options.md](unrecorded-options.md) | What 0.1.0 did not record is asked: its compiler's options, and whether it had an id twice | Current |
| [neurite-paths.md](neurite-paths.md) | A neurite's path is measured, not counted | Current |
| [errors-that-add-up.md](errors-that-add-up.md) | Substances that keep their errors are solved to rounding | Current |

## One node's step

| Entry | Decision | Stands |
| --- | --- | --- |
| [stable-slots.md](stable-slots.md) | One slot space for each kind, read in place; sorts; the schedule's graph and queues | Current |
| [kept-pairs.md](kept-pairs.md) | The search on stable slots: anchors, kept pairs, and when keeping loses | Current |
| [rules-on-lanes.md](rules-on-lanes.md) | One template for one agent, for 16 and for symbols; what stops silent differences | Current |
| [movers.md](movers.md) | The roofline of a rule on lanes; what tuning its loads, links and prefetches gave, and what lost | Current |
| [profiles.md](profiles.md) | Telling where a model's time goes, by samples; why no stack is unwound | Current |
| [compiled-traces.md](compiled-traces.md) | A rule's trace as machine code: half the instructions, 1.14 times the speed, not merged | Current |
| [links-in-order.md](links-in-order.md) | Links that were never prefetched, and a sort order that follows links | Current |
| [streamed-generations.md](streamed-generations.md) | Writing a large kind past the caches, for when all cores are busy | Current |
| [search-costs.md](search-costs.md) | The search part by part beside a hand-made stepper; anchors renewed without a sort; dropped prefetches | Current |
| [trimming-the-step.md](trimming-the-step.md) | Cheaper draws and pairs, and private lines that are not written; why that is far from its aim | Current |
| [fused-step.md](fused-step.md) | Pairs are added a tile at a time, just before their rules; why two steps of a cached tile lose | Current |
| [search-misses.md](search-misses.md) | What the search touches that a hand-made stepper does not; `spheres` against tuned LAMMPS; gradients on vectors | Current |
| [voxels-on-vectors.md](voxels-on-vectors.md) | Grids and the solver on explicit vectors, with one stencil | Current |
| [refilled-slots.md](refilled-slots.md) | Models that the slots had made slower: vacant slots for arrivals, unseen kinds, and a survey | Superseded in part: [plain-rules](plain-rules.md) |
| [plain-rules.md](plain-rules.md) | What unchanged models still lost: the plug-in's loop, plain terms, lists of neighbours, a tiny model, and memory | Current |
| [full-machine.md](full-machine.md) | Why 32 busy cores are slower; small pages; a wavefront, a ring and other block sizes, which lost | Current |
| [bars-so-far.md](bars-so-far.md) | The speed against ae355da and against its bars, with every run | Current |
| [bars-of-0.2.0.md](bars-of-0.2.0.md) | Every bar, met or missed, and the three bottlenecks | Current |
| [links-in-order.md](links-in-order.md) | Why following links was slow | Current |
| [final-figures.md](final-figures.md) | The last timing against ae355da on one machine, its noise, and what was not timed | Current |
| [earlier-performance.md](earlier-performance.md) | The baseline and 06bede6 on one machine, with every run | Superseded: [final-figures](final-figures.md) |
| [homes.md](homes.md) | NUMA homes for threads, jobs and slots | Current |
| [data-layout.md](data-layout.md) | Records that stay put, and blocks that only their node knows of | Superseded: [stable-slots](stable-slots.md) |
| [memory.md](memory.md) | What a cache line costs, huge pages, and prefetching that did not pay | Superseded in part: [stable-slots](stable-slots.md) |
| [search.md](search.md) | A search cheap enough to do anew in every step | Superseded: [kept-pairs](kept-pairs.md) |
| [wide-rows.md](wide-rows.md) | The second search, and what pair lists kept across steps would save | Superseded: [kept-pairs](kept-pairs.md) |
| [order-free-questions.md](order-free-questions.md) | `any`, `nearest` and their like without a sort, and cheaper lists for plain loops | Superseded in part: [kept-pairs](kept-pairs.md) |
| [bottlenecks.md](bottlenecks.md) | What held the main job back, in turn, and what did not help | Superseded: [bars-so-far](bars-so-far.md) |
| [awkward-models.md](awkward-models.md) | Strays, tiny runs, far moves and large grids: what slowed other people's models | Superseded in part: [refilled-slots](refilled-slots.md) |
| [many-threads.md](many-threads.md) | What threads lose against separate runs: one heap, locks on arrivals, and a grid's barriers | Superseded in part: [stable-slots](stable-slots.md) |
| [large-blocks.md](large-blocks.md) | Larger blocks, sorted by rows; why shells went; and cheaper ghosts | Superseded: [stable-slots](stable-slots.md) |
| [lean-step.md](lean-step.md) | A tenth off the step by hiding waits for memory; rims and wide visible fields held once; kinds that need no ghosts | Superseded: [stable-slots](stable-slots.md) |
| [in-place.md](in-place.md) | Prototypes of neighbours read in place, of swept blocks, and of pairs that are kept for some steps | Superseded: [stable-slots](stable-slots.md) |
| [padding-alone.md](padding-alone.md) | Zeroing only the padding, at offsets that the compiler finds | Current |
| [terms-on-lanes.md](terms-on-lanes.md) | Generic pair terms, and a term's reach: built, and held back for wrong answers | Superseded: [rules-on-lanes](rules-on-lanes.md) |
| [subpopulations.md](subpopulations.md) | An index for the few agents that rules search for | Superseded in part: [rules-on-lanes](rules-on-lanes.md) |
| [grids.md](grids.md) | Diffusion with margins, in place of an exchange for each sub-step | Superseded in part: [voxels-on-vectors](voxels-on-vectors.md) |
| [substances.md](substances.md) | Fast diffusion by multigrid in four rounds, against stabilised explicit steps | Current |
| [proving-lanes.md](proving-lanes.md) | A trace that leaves nothing behind, and a proof without samples | Current |

## Between nodes

| Entry | Decision | Stands |
| --- | --- | --- |
| [where-nodes-wait.md](where-nodes-wait.md) | The waiting comes from the cores' speed; turns on the cores | Current |
| [nodes-against-threads.md](nodes-against-threads.md) | Every second that nodes cost over threads; shorter plans and quicker moves | Current |
| [halos-off-the-loop.md](halos-off-the-loop.md) | Frames on threads of their own, and connections that grew with the cluster | Current |
| [ghost-columns.md](ghost-columns.md) | A ghost in three bytes, coded in its slot | Current |
| [arrivals.md](arrivals.md) | Knowing, with no barrier, that every migrant, ghost and letter is in | Superseded in part: [moves](moves.md) |
| [halo-codec.md](halo-codec.md) | Ghosts as bit-packed differences from the last step | Superseded: [ghost-columns](ghost-columns.md) |
| [transport.md](transport.md) | Asio over TCP against UCX | Current |
| [parts-of-an-epoch.md](parts-of-an-epoch.md) | An epoch is a step planner, a tracker of saves and a roster | Current |
| [plans-and-reports.md](plans-and-reports.md) | Plans go down a tree and reports up, and how far nodes may run ahead | Current |
| [balancing.md](balancing.md) | Moving the regions' boundaries only when the gain repays the move | Superseded: [calm-balancer](calm-balancer.md) |
| [scaling.md](scaling.md) | What limited each size of real cluster, and the wrong guess about jitter | Superseded in part: [slack](slack.md) |
| [earlier-clusters.md](earlier-clusters.md) | The figures of earlier engines on 8 to 216 real machines, with their cost model | Superseded: [a thousand machines](a-thousand-machines.md) |
| [a-thousand-machines.md](a-thousand-machines.md) | 1,000 nodes as processes, the main job on 500 real machines, and what the coordinator costs there | Current |
| [where-the-time-goes.md](where-the-time-goes.md) | 4.8 billion agents on 240 machines, beside the limit: the slowest few machines cost more than all else but the step | Current |
| [slow-machines.md](slow-machines.md) | A replay of those machines under other balancers: cheap moves win; local moves, several boxes and dropping do not | Modelled; built in [cheap-moves](cheap-moves.md) |
| [cheap-moves.md](cheap-moves.md) | Why a move cost 80 updates for each agent, and why the balancer missed slow machines | Current |
| [nudges.md](nudges.md) | Why small, frequent moves were not built, and the bound on any balancer | Superseded: [moves](moves.md) |
| [waiting.md](waiting.md) | What nodes lose against running alone, and stepping ahead while frames are late | Superseded: [slack](slack.md) |
| [slack.md](slack.md) | Blocks that step on their own, at first in shells, so that slow moments are absorbed | Superseded in part: [large-blocks](large-blocks.md) |
| [moves.md](moves.md) | Cuts that move a little in each step, and the feedback that first moved them | Superseded in part: [calm-balancer](calm-balancer.md) |
| [calm-balancer.md](calm-balancer.md) | Counting what space costs, timing the machines, and bounding every move | Current |
| [long-moves.md](long-moves.md) | Going straight to where a growth leads, relocating nodes, and what a survey costs | Current |
| [sizing.md](sizing.md) | Sizing machines while moves are cheap, how much any sizing can win, and making room for fast growth | Current |
| [joining-and-draining.md](joining-and-draining.md) | Changing the nodes of a running epoch, and what still stops it | Current |
| [adoption.md](adoption.md) | An epoch adopts the running steppers, so a broken link or a new coordinator repeats no step | Current |
| [stand-ins.md](stand-ins.md) | Stand-ins replay a lost region for its heir, while the other nodes keep their states | Current |
| [heirs.md](heirs.md) | A replacement catches up from logged frames and takes a leaving node's place; a drain pays once | Current |
| [lost-machines-on-64.md](lost-machines-on-64.md) | What lost machines cost on 64 real ones, and the main job there beside 0.3.0 | Current |

## Saves and faults

| Entry | Decision | Stands |
| --- | --- | --- |
| [what-does-not-shrink.md](what-does-not-shrink.md) | The main job's account outside its steps; the allocator was the largest waste, and the codec is near its floor | Current |
| [restores.md](restores.md) | Fresh pages from the host were probably half of a restore's serial part; the rest is not settled | Current |
| [limits-of-a-save.md](limits-of-a-save.md) | Restores in longer reads; why the last save is not hidden | Current |
| [memory-on-credit.md](memory-on-credit.md) | Credit for memory and not for frames; a dry step maps where migrants land | Current |
| [memory-follows-agents.md](memory-follows-agents.md) | Memory that followed pairs, plots, threads or voxels; a step that moves most agents; the target's world | Current |
| [recovery-points.md](recovery-points.md) | Where a fault's seconds go; points of recovery against replaying one region; deadlines and SIGTERM | Current |
| [dropped-checkpoints.md](dropped-checkpoints.md) | An unannounced checkpoint that fails ends no epoch | Current |
| [notices-of-reclaim.md](notices-of-reclaim.md) | A command turns a cloud's notice into a drain | Current |
| [churn-timeline.md](churn-timeline.md) | One fault, second by second; earlier saves and fewer rests; why the aims under steady faults are missed | Current |
| [one-table-of-suspects.md](one-table-of-suspects.md) | One back-off for nodes, links, disks and models; the slow coordinator; crowded cores | Current |
| [slow-nodes.md](slow-nodes.md) | Telling a slow machine from a costly region, and shedding it | Current |
| [commit-protocol.md](commit-protocol.md) | When a step counts as saved | Current |
| [lost-history.md](lost-history.md) | Recomputing a history that has lost every copy | Current |
| [one-director.md](one-director.md) | One state machine, with two jobs, for the epochs of runs and of recomputing | Current |
| [irreplaceable-files.md](irreplaceable-files.md) | An import and a model that were confirmed, and then lost | Superseded in part: [copies-of-imports](copies-of-imports.md) |
| [record-size.md](record-size.md) | Thousands of kept steps, and a gigabyte of etcd | Superseded in part: [manifests-as-blobs](manifests-as-blobs.md) |
| [counted-copies.md](counted-copies.md) | Every way in which a copy that could not be read was counted | Current |
| [slow-restores.md](slow-restores.md) | A restore that never ended on slow processors | Current |
| [planted-links.md](planted-links.md) | What root does in another user's folders | Current |
| [previous-save.md](previous-save.md) | A save to fall back on, scrubbing, and the nearest copy | Superseded in part: [one-reconciler](one-reconciler.md) |
| [save-path.md](save-path.md) | From memory to two disks, without holding up the steps | Superseded in part: [streamed-saves](streamed-saves.md) |
| [save-interval.md](save-interval.md) | How often to save, and how fast | Superseded in part: [recovery-points](recovery-points.md) |
| [save-cost.md](save-cost.md) | What a save costs, stage by stage, and what made it cheaper | Superseded in part: [streamed-saves](streamed-saves.md) |
| [parcel-compression.md](parcel-compression.md) | A saved agent in 67 bytes, for any model | Current |
| [saves-on-lanes.md](saves-on-lanes.md) | Saves and restores: the same bytes in half the time | Current |
| [streamed-saves.md](streamed-saves.md) | Saving without a second copy, on all cores, and knowing the cost early | Current |
| [streamed-restores.md](streamed-restores.md) | Restores, imports and exports in fixed memory, and disks that hold only two saves | Current |
| [cheaper-faults.md](cheaper-faults.md) | Where a recovery's time goes, and why the replica is not on the heir | Current |
| [placement-of-copies.md](placement-of-copies.md) | The size of a piece, and where its copies go | Superseded in part: [manifests-as-blobs](manifests-as-blobs.md), [few-pairs-of-machines](few-pairs-of-machines.md) |
| [few-pairs-of-machines.md](few-pairs-of-machines.md) | Nodes exchange copies with four partners far away in the list, so that fewer losses are fatal | Current |
| [failure-detection.md](failure-detection.md) | Telling a lost node from a busy one | Superseded in part: [one-table-of-suspects](one-table-of-suspects.md) |
| [unreliable-nodes.md](unreliable-nodes.md) | Nodes that keep failing, drop large packets, are too small or pause; and why the simulation missed them | Superseded in part: [one-table-of-suspects](one-table-of-suspects.md) |
| [broken-links.md](broken-links.md) | Finding nodes that all reach each other, the copies and a coordinator; and nodes that cannot load the model | Superseded in part: [one-table-of-suspects](one-table-of-suspects.md) |
| [runaway-rules.md](runaway-rules.md) | Ending a rule that loops, takes all the memory or gets its node killed | Current |
| [one-consensus.md](one-consensus.md) | Whether etcd with a guard could replace our Paxos, and what Spin found in both | Current |
| [founding.md](founding.md) | Why wiped keepers cannot found a second cluster, though a first start needs no extra step | Current |
| [stale-records.md](stale-records.md) | Quorums that an old disk, a wiped one or an operator makes of a stale record, and how long to wait for former members | Current |
| [entries.md](entries.md) | Each run's entry on every node, to repair a record that is lost or stale; and deleting only what a commit names | Current |
| [witnesses-and-machines.md](witnesses-and-machines.md) | Keeping the record on two machines when nodes share one | Current |
| [voters-in-racks.md](voters-in-racks.md) | Seats and spares are spread over racks | Current |
| [draining.md](draining.md) | Releasing witnesses and etcd's members, and finding a cluster whose first machines are gone | Superseded in part: [node-table](node-table.md) |
| [etcd-old-disks.md](etcd-old-disks.md) | What etcd does with an old disk, and the witnesses that make up for it | Current |
| [self-describing-runs.md](self-describing-runs.md) | Where a run keeps its schema and sources, and how another release goes on | Current |
| [who-made-a-step.md](who-made-a-step.md) | A run records which release made each step | Current |
| [migration.md](migration.md) | Frozen readers for old plug-ins; reading converts in memory; a new salt in place of a warning | Current |
| [record-schema.md](record-schema.md) | The record's schema, its one conversion, and how manifests will leave it | Superseded in part: [manifests-as-blobs](manifests-as-blobs.md) |
| [room-in-the-record.md](room-in-the-record.md) | How many kept steps a run is admitted with | Superseded: [manifests-as-blobs](manifests-as-blobs.md) |
| [latest-run.md](latest-run.md) | Which run a command means if it names none | Current |
| [proof-of-office.md](proof-of-office.md) | A coordinator proves its office by the register | Current |
| [node-table.md](node-table.md) | One table of the nodes' states, in place of eight places that knew of a drain | Current |
| [copies-of-imports.md](copies-of-imports.md) | Three copies of an import from the start | Current |
| [holding-still.md](holding-still.md) | A run that held still for good, to see whether its model kills nodes | Current |
| [archives-by-the-nodes.md](archives-by-the-nodes.md) | Nodes copy shards as they are; a job falls back by submitting again | Current |
| [manifests-as-blobs.md](manifests-as-blobs.md) | Manifests and the table of nodes leave the metadata | Current |
| [one-reconciler.md](one-reconciler.md) | One policy and one loop for all copies, in place of nine rules | Current |
| [coordinator-thread.md](coordinator-thread.md) | What the coordinator's turns cost on 2,000 nodes, and a thread for them | Current |
| [locks.md](locks.md) | `fcntl` locks for folders and outputs, and the mounts on which none holds | Current |
| [shared-storage.md](shared-storage.md) | Nodes on a shared file system, or in memory | Current |
| [what-fails-together.md](what-fails-together.md) | Copies are counted by what fails together | Current |

## Using it

| Entry | Decision | Stands |
| --- | --- | --- |
| [the-fields-words.md](the-fields-words.md) | The old nouns of earlier entries, and the words that replaced them | Current |
| [reading-the-manual.md](reading-the-manual.md) | A newcomer's reading of ARCHITECTURE.md against the code, and how the manual was cut | Current |
| [recording.md](recording.md) | Frames, events, births and deaths are stored as agents are, in segments that are stored as states are. Exactly once is the reader's part | Current |
| [owners.md](owners.md) | A run has an owner, and the coordinator asks before it ends another user's | Current |
| [counting-the-first-state.md](counting-the-first-state.md) | `halo plan` counts every plot if it can, and otherwise says what a sample cannot tell | Current |
| [site-limits.md](site-limits.md) | `ulimit -v`, control groups, and names with only an IPv6 address | Current |
| [newer-compilers.md](newer-compilers.md) | Models link against halo's own libstdc++, and take the rest from their compiler's | Current |
| [first-use.md](first-use.md) | A new user's trial on a bare Debian, and each stumble | Current |
| [third-study.md](third-study.md) | A third study, from the documents alone | Current |
| [local-runs.md](local-runs.md) | `halo run` is a real cluster on one machine | Current |
| [export-formats.md](export-formats.md) | Every format from one view of a state, and what each costs | Current |
| [python-package.md](python-package.md) | Driving the command, in place of binding the engine | Current |
| [notebooks.md](notebooks.md) | Running a cell again, what a rule prints, the line of a crash, and hints | Current |
| [wheel.md](wheel.md) | Programs that run on an older glibc than they were built with, and bringing our own compiler | Current |
| [live-page.md](live-page.md) | Looking at a run without slowing it, and planning one | Current |
| [cortex-model.md](cortex-model.md) | The design of the main model | Current |
| [cell-library.md](cell-library.md) | Nested structs, and libraries of cells and neurites as plain model code | Current |
| [equations-in-a-cell.md](equations-in-a-cell.md) | Equations inside a cell | Current |
| [bounds-of-equations.md](bounds-of-equations.md) | Bounds for those equations | Current |
| [doubt-shortens-a-sub-step.md](doubt-shortens-a-sub-step.md) | One test of a sub-step, bounds as events, and other solvers as judges | Current |
| [cheap-equations.md](cheap-equations.md) | Formulas, intervals and lanes for those equations | Current |
| [doubt-shortens-a-sub-step.md](doubt-shortens-a-sub-step.md) | One test of a sub-step, bounds as events, and other solvers as judges | Current |
| [pruning-and-cylinders.md](pruning-and-cylinders.md) | Retraction, pruning and cylinders | Current |
| [units-and-names.md](units-and-names.md) | Units, and enums by name | Current |
| [spheroid.md](spheroid.md) | Where `spheroid` and PhysiCell differ, and timing them on a busy machine | Current |
| [clustering.md](clustering.md) | Whether the published figures of `clustering` make clusters | Current |
| [batch-jobs.md](batch-jobs.md) | `halo job`: who may delete the nodes' data, periodic archives, and what makes a run the same | Current |
| [ids-as-text.md](ids-as-text.md) | `id_` before an id; which links are checked; names that are no formulas | Current |
| [exports-as-one-whole.md](exports-as-one-whole.md) | A column names the export, whose provenance lists its files | Current |
| [one-importer.md](one-importer.md) | Python's frames follow the importer's rules | Current |
| [exports-where-the-data-is.md](exports-where-the-data-is.md) | Thinning on the nodes, split exports, trees by fragments, and a sieve for `diff` | Current |
| [tables-as-parameters.md](tables-as-parameters.md) | Why tables are stored with the model, and named by a hash of their values | Current |
| [pasts-of-branches.md](pasts-of-branches.md) | A branch stores its origin's observables | Current |
| [many-small-runs.md](many-small-runs.md) | Sweeps without a cluster, and what each change gained | Current |
| [bars-of-a-study.md](bars-of-a-study.md) | A film, a table of doses and 200 runs on idle cores, and why more threads drew more slowly | Current |
| [files-as-people-have-them.md](files-as-people-have-them.md) | Separators without detection, and options for columns | Current |
| [whole-trees.md](whole-trees.md) | SWC's radii, and `--box` by roots | Current |
| [failed-runs-in-a-sweep.md](failed-runs-in-a-sweep.md) | NaN, a warning and the reason | Current |
| [python-models.md](python-models.md) | Models in Python: the contract, the translator, its oracle, and what is left | Current |
| [python-allow-list.md](python-allow-list.md) | Which Python objects the translator takes, NumPy's numbers, and tests against plain CPython | Current |
| [python-handover.md](python-handover.md) | One record of a Python model for files and classes, its identity, and one decoder of values | Current |
| [always-a-token.md](always-a-token.md) | `halo serve` on a shared machine | Current |
| [job-policy.md](job-policy.md) | A job compares states, and deletes only on proof | Current |

## Checking it

| | |
| --- | --- |
| [simulation.md](simulation.md) | The real protocols in one thread, under seeded faults that can be replayed |
| [random-models.md](random-models.md) | Random models over the whole API, against the reference and with both compilers |
| [random-tissues.md](random-tissues.md) | Random models that rest, and nine faults planted in the stepper |
| [fuzzing.md](fuzzing.md) | A fuzzer for every reader of bytes, and what they found |
| [sampled-verification.md](sampled-verification.md) | Checking a run that no one machine can hold |
| [independent-check.md](independent-check.md) | What clients saw of 985 faults on real processes, checked from the documents alone |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | The main job against 0.2.0, with and without a destroyed node |
| [promise-sources.md](promise-sources.md) | Where each promise came from, and where a document excuses one |
| [promise-checks.md](promise-checks.md) | Each independent check of 0.1.0, promise by promise |
| [changes-of-0.1.0.md](changes-of-0.1.0.md) | Every change from the first release to ae355da |
| [status-of-0.1.0.md](status-of-0.1.0.md) | Every bug of 0.1.0 with its test, and every bar with its figure |
| [attack-on-entries.md](attack-on-entries.md) | The promises about confirmed data, and the defects that attacks with lost and stale records found |
| [fault-test-review.md](fault-test-review.md) | Which fault tests had been made milder, and the three defects behind them |
| [eased-tests.md](eased-tests.md) | A second review of the changed tests, and what was put back |
| [calm-under-slow-nodes.md](calm-under-slow-nodes.md) | The balancer among slow nodes, and its strict tests |
| [one-base-step.md](one-base-step.md) | What nodes keep for an adoption, and what bounds it |
| [planted-bugs.md](planted-bugs.md) | Which check catches which bug, and which got away at first |
| [bugs.md](bugs.md) | Every bug that a fault test or a simulation found: symptom, cause and fix |
| [rooms.md](rooms.md) | The layers that were taken out of `cli`, and what still knows of earlier releases |
| [quick-ci.md](quick-ci.md) | All the tests in twenty minutes |
| [cheaper-tests.md](cheaper-tests.md) | Less work for the same tests |
| [independent-tests.md](independent-tests.md) | Each independent test since 0.2.0, its finds by class, and the tests that were replaced |
| [lost-work-after-0.4.0.md](lost-work-after-0.4.0.md) | What a note says of a branch that is gone, all unverified |
| [machines-at-the-targets-load.md](machines-at-the-targets-load.md) | Where the time of 0.4.0 goes on 240 machines, and what notices and faults cost it on 16 |
| [tests-after-0.4.0.md](tests-after-0.4.0.md) | The independent tests since 0.4.0, their leads, and a review of the tests that changed |
| [contradictions.md](contradictions.md) | Where the pages of 0.2.0 contradicted each other, and how each was settled |

## Bugs

[bugs/](bugs/README.md) has one file for each.
