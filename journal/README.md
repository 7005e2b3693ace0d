# The journal

Why halo is as it is: one entry for each decision, with the options that lost, their figures, and the wrong
guesses. An entry tells of the code as it was when the decision was made. The programs behind the figures are in
[experiments/](experiments), and are not part of the build. Each patch there begins with the commit to which it applies.

## The same bits

| | |
| --- | --- |
| [neighbour-order.md](neighbour-order.md) | Neighbours come in order of id, so a rule's plain sum is the same on every layout |
| [exact-sums.md](exact-sums.md) | Observables and deposits are summed so that their order does not matter |
| [ids.md](ids.md) | Ids of 128 bits, from the generator that makes the random numbers |
| [positions.md](positions.md) | Doubles in memory, and fixed point as a rule about their values |
| [portable-maths.md](portable-maths.md) | The C library's `exp` and `sin` differ between processors; vectorising SLEEF's |
| [skipped-rounding.md](skipped-rounding.md) | g++ 12 skips the rounding in `double(float(x))`, and made `cortex`'s larger digests wrong |
| [no-promises.md](no-promises.md) | Pair terms stay vectorised with no promise to the compiler about a model's code |
| [signed-zeros.md](signed-zeros.md) | Where g++ and clang++ give a zero or a NaN the wrong sign, and a flag that did more harm |
| [plain-build.md](plain-build.md) | The reference runs a second build of the rules, which travels inside the plug-in |
| [digest.md](digest.md) | A state's digest is a sum of hashes |
| [feedback.md](feedback.md) | Reading earlier observables, doses and endings, with no barrier |
| [model-plugins.md](model-plugins.md) | Compiling a user's model, and refusing one that is impure |
| [silent-mistakes.md](silent-mistakes.md) | Errors and warnings for what gave a wrong answer with exit code 0 |
| [shared-writes.md](shared-writes.md) | What rules share is read-only after `setup`, and locals start as zero |
| [deposits-in-sub-steps.md](deposits-in-sub-steps.md) | Each sub-step of a grid takes its share of secretion and uptake |
| [holds.md](holds.md) | Fixed voxels that change in time, and doses that would vanish |
| [past-treatments.md](past-treatments.md) | A branch that would be its own control is refused |
| [cleared-padding.md](cleared-padding.md) | Told to zero locals, g++ 12 zeroed data in place of padding |
| [included-data.md](included-data.md) | What C++ misreads in an included table, and why clean ones are still taken |
| [initialisation.md](initialisation.md) | Statics that keep their first caller's value, and members that a constructor leaves unset |
| [unrecorded-options.md](unrecorded-options.md) | Which of an old run's compiler options must be stated, and why recomputing proves nothing |
| [neurite-paths.md](neurite-paths.md) | A neurite's path is measured, not counted |

## One node's step

| | |
| --- | --- |
| [data-layout.md](data-layout.md) | Records that stay put, and blocks that only their node knows of |
| [memory.md](memory.md) | What a cache line costs, huge pages, and prefetching that did not pay |
| [search.md](search.md) | A search cheap enough to do anew in every step |
| [wide-rows.md](wide-rows.md) | The second search, and what pair lists kept across steps would save |
| [order-free-questions.md](order-free-questions.md) | `any`, `nearest` and their like without a sort, and cheaper lists for plain loops |
| [bottlenecks.md](bottlenecks.md) | What held the main job back, in turn, and what did not help |
| [awkward-models.md](awkward-models.md) | Strays, tiny runs, far moves and large grids: what slowed other people's models |
| [many-threads.md](many-threads.md) | What threads lose against separate runs: one heap, locks on arrivals, and a grid's barriers |
| [large-blocks.md](large-blocks.md) | Larger blocks, sorted by rows; why shells went; and cheaper ghosts |
| [lean-step.md](lean-step.md) | A tenth off the step by hiding waits for memory; rims and wide visible fields held once; kinds that need no ghosts |
| [in-place.md](in-place.md) | Prototypes of neighbours read in place, of swept blocks, and of pairs that are kept for some steps |
| [padding-alone.md](padding-alone.md) | Zeroing only the padding, at offsets that the compiler finds |
| [terms-on-lanes.md](terms-on-lanes.md) | Generic pair terms, and a term's reach: built, and held back for wrong answers |
| [subpopulations.md](subpopulations.md) | An index for the few agents that rules search for: built, and held back with those |
| [grids.md](grids.md) | Diffusion with margins, in place of an exchange for each sub-step |
| [substances.md](substances.md) | Fast diffusion by multigrid in four rounds, against stabilised explicit steps |

## Between nodes

| | |
| --- | --- |
| [arrivals.md](arrivals.md) | Knowing, with no barrier, that every migrant, ghost and letter is in |
| [halo-codec.md](halo-codec.md) | Ghosts as bit-packed differences from the last step |
| [transport.md](transport.md) | Asio over TCP against UCX |
| [plans-and-reports.md](plans-and-reports.md) | Plans go down a tree and reports up, and how far nodes may run ahead |
| [balancing.md](balancing.md) | Moving the regions' boundaries only when the gain repays the move |
| [scaling.md](scaling.md) | What limited each size of real cluster, and the wrong guess about jitter |
| [nudges.md](nudges.md) | Why small, frequent moves were not built, and the bound on any balancer |
| [waiting.md](waiting.md) | What nodes lose against running alone, and stepping ahead while frames are late |
| [slack.md](slack.md) | Blocks that step on their own, at first in shells, so that slow moments are absorbed |
| [moves.md](moves.md) | Cuts that move a little in each step, and the feedback that first moved them |
| [calm-balancer.md](calm-balancer.md) | Counting what space costs, timing the machines, and bounding every move |
| [long-moves.md](long-moves.md) | Going straight to where a growth leads, relocating nodes, and what a survey costs |
| [sizing.md](sizing.md) | Sizing machines while moves are cheap, how much any sizing can win, and making room for fast growth |
| [joining-and-draining.md](joining-and-draining.md) | Changing the nodes of a running epoch, and what still stops it |

## Saves and faults

| | |
| --- | --- |
| [commit-protocol.md](commit-protocol.md) | When a step counts as saved |
| [lost-history.md](lost-history.md) | Recomputing a history that has lost every copy |
| [one-director.md](one-director.md) | One state machine, with two jobs, for the epochs of runs and of recomputing |
| [irreplaceable-files.md](irreplaceable-files.md) | An import and a model that were confirmed, and then lost |
| [record-size.md](record-size.md) | Thousands of kept steps, and a gigabyte of etcd |
| [counted-copies.md](counted-copies.md) | Every way in which a copy that could not be read was counted |
| [slow-restores.md](slow-restores.md) | A restore that never ended on slow processors |
| [planted-links.md](planted-links.md) | What root does in another user's folders |
| [previous-save.md](previous-save.md) | A save to fall back on, scrubbing, and the nearest copy |
| [save-path.md](save-path.md) | From memory to two disks, without holding up the steps |
| [save-interval.md](save-interval.md) | How often to save, and how fast |
| [save-cost.md](save-cost.md) | What a save costs, stage by stage, and what made it cheaper |
| [parcel-compression.md](parcel-compression.md) | A saved agent in 67 bytes, for any model |
| [streamed-saves.md](streamed-saves.md) | Saving without a second copy, on all cores, and knowing the cost early |
| [streamed-restores.md](streamed-restores.md) | Restores, imports and exports in fixed memory, and disks that hold only two saves |
| [cheaper-faults.md](cheaper-faults.md) | Where a recovery's time goes, and why the replica is not on the heir |
| [placement-of-copies.md](placement-of-copies.md) | The size of a piece, and where its copies go |
| [failure-detection.md](failure-detection.md) | Telling a lost node from a busy one |
| [unreliable-nodes.md](unreliable-nodes.md) | Nodes that keep failing, drop large packets, are too small or pause; and why the simulation missed them |
| [broken-links.md](broken-links.md) | Finding nodes that all reach each other, the copies and a coordinator; and nodes that cannot load the model |
| [runaway-rules.md](runaway-rules.md) | Ending a rule that loops, takes all the memory or gets its node killed |
| [one-consensus.md](one-consensus.md) | Whether etcd with a guard could replace our Paxos, and what Spin found in both |
| [founding.md](founding.md) | Why wiped keepers cannot found a second cluster, though a first start needs no extra step |
| [stale-records.md](stale-records.md) | Quorums that an old disk, a wiped one or an operator makes of a stale record, and how long to wait for former members |
| [entries.md](entries.md) | Each run's entry on every node, to repair a record that is lost or stale; and deleting only what a commit names |
| [witnesses-and-machines.md](witnesses-and-machines.md) | Keeping the record on two machines when nodes share one |
| [draining.md](draining.md) | Releasing witnesses and etcd's members, and finding a cluster whose first machines are gone |
| [etcd-old-disks.md](etcd-old-disks.md) | What etcd does with an old disk, and the witnesses that make up for it |
| [self-describing-runs.md](self-describing-runs.md) | Where a run keeps its schema and sources, and how another release goes on |
| [migration.md](migration.md) | Frozen readers for old plug-ins; reading converts in memory; a new salt in place of a warning |
| [record-schema.md](record-schema.md) | The record's schema, its one conversion, and how manifests will leave it |
| [room-in-the-record.md](room-in-the-record.md) | How many kept steps a run is admitted with |
| [latest-run.md](latest-run.md) | Which run a command means if it names none |
| [proof-of-office.md](proof-of-office.md) | A coordinator proves its office by the register |
| [node-table.md](node-table.md) | One table of the nodes' states, in place of eight places that knew of a drain |
| [copies-of-imports.md](copies-of-imports.md) | Three copies of an import from the start |
| [holding-still.md](holding-still.md) | A run that held still for good, to see whether its model kills nodes |
| [archives-by-the-nodes.md](archives-by-the-nodes.md) | Nodes copy shards as they are; a job falls back by submitting again |
| [locks.md](locks.md) | `fcntl` locks for folders and outputs, and the mounts on which none holds |
| [shared-storage.md](shared-storage.md) | Nodes on a shared file system, or in memory |

## Using it

| | |
| --- | --- |
| [the-fields-words.md](the-fields-words.md) | The old nouns of earlier entries, and the words that replaced them |
| [first-use.md](first-use.md) | A new user's trial on a bare Debian, and each stumble |
| [local-runs.md](local-runs.md) | `halo run` is a real cluster on one machine |
| [export-formats.md](export-formats.md) | Every format from one view of a state, and what each costs |
| [python-package.md](python-package.md) | Driving the command, in place of binding the engine |
| [notebooks.md](notebooks.md) | Running a cell again, what a rule prints, the line of a crash, and hints |
| [wheel.md](wheel.md) | Programs that run on an older glibc than they were built with, and bringing our own compiler |
| [live-page.md](live-page.md) | Looking at a run without slowing it, and planning one |
| [cortex-model.md](cortex-model.md) | The design of the main model |
| [cell-library.md](cell-library.md) | Nested structs, and libraries of cells and neurites as plain model code |
| [spheroid.md](spheroid.md) | Where `spheroid` and PhysiCell differ, and timing them on a busy machine |
| [clustering.md](clustering.md) | Whether the published figures of `clustering` make clusters |
| [batch-jobs.md](batch-jobs.md) | `halo job`: who may delete the nodes' data, periodic archives, and what makes a run the same |
| [ids-as-text.md](ids-as-text.md) | `id_` before an id; which links are checked; names that are no formulas |
| [exports-as-one-whole.md](exports-as-one-whole.md) | A column names the export, whose provenance lists its files |
| [one-importer.md](one-importer.md) | Python's frames follow the importer's rules |
| [exports-where-the-data-is.md](exports-where-the-data-is.md) | Thinning on the nodes, split exports, trees by fragments, and a sieve for `diff` |
| [tables-as-parameters.md](tables-as-parameters.md) | Why tables are stored with the model, and named by a hash of their values |
| [pasts-of-branches.md](pasts-of-branches.md) | A branch stores its origin's observables |
| [many-small-runs.md](many-small-runs.md) | Sweeps without a cluster, and what each change gained |
| [files-as-people-have-them.md](files-as-people-have-them.md) | Separators without detection, and options for columns |
| [whole-trees.md](whole-trees.md) | SWC's radii, and `--box` by roots |
| [failed-runs-in-a-sweep.md](failed-runs-in-a-sweep.md) | NaN, a warning and the reason |
| [always-a-token.md](always-a-token.md) | `halo serve` on a shared machine |

## Checking it

| | |
| --- | --- |
| [simulation.md](simulation.md) | The real protocols in one thread, under seeded faults that can be replayed |
| [random-models.md](random-models.md) | Random models over the whole API, against the reference and with both compilers |
| [fuzzing.md](fuzzing.md) | A fuzzer for every reader of bytes, and what they found |
| [sampled-verification.md](sampled-verification.md) | Checking a run that no one machine can hold |
| [independent-check.md](independent-check.md) | What clients saw of 985 faults on real processes, checked from the documents alone |
| [promise-checks.md](promise-checks.md) | Each independent check of 0.1.0, promise by promise |
| [status-of-0.1.0.md](status-of-0.1.0.md) | Every bug of 0.1.0 with its test, and every bar with its figure |
| [attack-on-entries.md](attack-on-entries.md) | The promises about confirmed data, and the defects that attacks with lost and stale records found |
| [fault-test-review.md](fault-test-review.md) | Which fault tests had been made milder, and the three defects behind them |
| [eased-tests.md](eased-tests.md) | A second review of the changed tests, and what was put back |
| [calm-under-slow-nodes.md](calm-under-slow-nodes.md) | The balancer among slow nodes, and its strict tests |
| [planted-bugs.md](planted-bugs.md) | Which check catches which bug, and which got away at first |
| [bugs.md](bugs.md) | Every bug that a fault test or a simulation found: symptom, cause and fix |
| [quick-ci.md](quick-ci.md) | All the tests in twenty minutes |

## One file for each bug

How it showed, its cause, its fix with the attempts that failed, its test and its cost. [docs/known-issues.md](../docs/known-issues.md) says which are open.

| | |
| --- | --- |
| [l1-unreadable-record.md](l1-unreadable-record.md) | A record that was committed, and could not be read back |
| [l2-errors-taken-for-absence.md](l2-errors-taken-for-absence.md) | An error was taken for absence |
| [l3-copies-that-are-not-there.md](l3-copies-that-are-not-there.md) | Copies that were counted and were not there, or were there and were given up |
| [l4-recover-beside-living-machines.md](l4-recover-beside-living-machines.md) | `recover` beside machines that live |
| [l5-folder-locked-and-written.md](l5-folder-locked-and-written.md) | A folder was locked by its inode and written by its path |
| [l6-repeated-submit.md](l6-repeated-submit.md) | A repeated submit deleted the run that it had made |
| [l7-job-discards-results.md](l7-job-discards-results.md) | The Slurm job discarded results |
| [l10-job-without-quorum.md](l10-job-without-quorum.md) | A Slurm job without a quorum archived nothing |
| [l8-users-files.md](l8-users-files.md) | A user's own files were deleted |
| [l17-export-through-a-link.md](l17-export-through-a-link.md) | A failed export through a link destroys the earlier file |
| [l19-only-source.md](l19-only-source.md) | The only state from which a result can be had is deleted |
| [l20-import-on-the-same-pair.md](l20-import-on-the-same-pair.md) | Two lost machines take every state of an imported run |
| [l21-upgrade-under-a-job.md](l21-upgrade-under-a-job.md) | A Slurm job archives nothing if halo is upgraded under it |
| [l22-copies-in-one-rack.md](l22-copies-in-one-rack.md) | Copies that were made in one rack stay there |
| [l9-written-and-synced.md](l9-written-and-synced.md) | Success was reported for what was not written |
| [l16-saves-of-late-holders.md](l16-saves-of-late-holders.md) | A repair of the record gives up a save whose holders have yet to join |
| [l18-damaged-record-at-the-witnesses.md](l18-damaged-record-at-the-witnesses.md) | The witnesses synced a damaged record |
| [u1-u2-upgrades.md](u1-u2-upgrades.md) | Upgrades lost a run, or gave stale answers |
| [l11-refused-overwrite.md](l11-refused-overwrite.md) | A refused `--overwrite` had deleted the run |
| [l12-refused-restart.md](l12-refused-restart.md) | A job's node lost its data if a later start was refused |
| [l13-kept-steps-at-the-time-limit.md](l13-kept-steps-at-the-time-limit.md) | A Slurm job loses kept steps at its time limit |
| [u3-u4-forgotten-before-an-upgrade.md](u3-u4-forgotten-before-an-upgrade.md) | Runs that were forgotten long before an upgrade |
| [w37-reuse-reports-another-run.md](w37-reuse-reports-another-run.md) | `--reuse` reported a run that had overwritten its own |
| [w38-python-and-a-resumed-run.md](w38-python-and-a-resumed-run.md) | Python's `stop` and `wait` did nothing on a run that another had resumed |
| [w35-dropped-resume.md](w35-dropped-resume.md) | A repair of the record dropped a confirmed resume |
| [w36-latest-run-after-a-repair.md](w36-latest-run-after-a-repair.md) | After a repair of the record, an earlier run was the latest |
| [w1-no-vectoriser.md](w1-no-vectoriser.md) | No compiler vectorises anything |
| [w2-ids-after-an-import.md](w2-ids-after-an-import.md) | An import made ids twice |
| [w3-whole-exports.md](w3-whole-exports.md) | A continued run lost or swapped state |
| [w4-substances-and-walls.md](w4-substances-and-walls.md) | Substances passed through impermeable walls |
| [w5-even-shares.md](w5-even-shares.md) | `plot.share` put a sparse population into one slab |
| [w6-impure-setup.md](w6-impure-setup.md) | `setup` was not the same everywhere |
| [w7-another-runs-result.md](w7-another-runs-result.md) | Another run's result, with exit code 0 |
| [w8-lost-answers.md](w8-lost-answers.md) | A command whose answer was lost acted twice |
| [w9-misread-structs.md](w9-misread-structs.md) | Structs that the engine misread |
| [w10-stacks.md](w10-stacks.md) | One size of stack |
| [w11-checks-that-passed.md](w11-checks-that-passed.md) | Checks passed what was wrong, and exports misled |
| [w12-libraries.md](w12-libraries.md) | `chance`, the eaten eater, and a neurite's diameter |
| [w13-import-of-several-files.md](w13-import-of-several-files.md) | The Slurm job knew an import by one of its files |
| [w14-parts-that-overlap.md](w14-parts-that-overlap.md) | The parts of an export overlapped, and missed agents |
| [w15-labelled-grids.md](w15-labelled-grids.md) | Python ignored the labels of a grid |
| [w16-recoveries-at-rest.md](w16-recoveries-at-rest.md) | A run at rest told no recoveries |
| [w17-reuse-and-another-end.md](w17-reuse-and-another-end.md) | `--reuse` reported a run that was given another end meanwhile |
| [w18-hidden-import.md](w18-hidden-import.md) | `verify` did not read an import that a save hid |
| [w19-fields-of-one-name.md](w19-fields-of-one-name.md) | Two fields got one name in VTKHDF |
| [w20-export-killed-among-files.md](w20-export-killed-among-files.md) | An export that was killed left files of two steps |
| [w21-lagging-observables.md](w21-lagging-observables.md) | The metrics gave an observable the wrong step |
| [w22-early-overflow.md](w22-early-overflow.md) | Maths functions gave infinity where the answer is finite |
| [w23-branch-at-its-first-step.md](w23-branch-at-its-first-step.md) | A branch from an ending counted as done at its first step |
| [w24-sampled-archives.md](w24-sampled-archives.md) | `verify --sample` calls a sound archive wrong |
| [w25-branches-of-the-dead.md](w25-branches-of-the-dead.md) | An SWC export leaves out the branches of a dead parent |
| [w26-names-and-indexes-in-python.md](w26-names-and-indexes-in-python.md) | A sweep renumbers observables, and a first state drops the ids of an index |
| [w27-ledger-of-a-repaired-step.md](w27-ledger-of-a-repaired-step.md) | The archive of a step that a repair has kept lacks its last observables |
| [w28-imported-indexes.md](w28-imported-indexes.md) | `epidemic` and `cortex` use an imported number as an unchecked index |
| [w41-headers-of-the-include-path.md](w41-headers-of-the-include-path.md) | The Slurm job does not see an edited header of `$CPLUS_INCLUDE_PATH` |
| [w29-overwritten-runs-in-python.md](w29-overwritten-runs-in-python.md) | A `Run` answers with the results of the run that has overwritten it |
| [w39-recovery-between-two-clusters.md](w39-recovery-between-two-clusters.md) | A watcher misses the recovery of a resumed run |
| [w40-ignored-export-options.md](w40-ignored-export-options.md) | An export ignores options that it cannot follow |
| [s1-foreign-code.md](s1-foreign-code.md) | Other users' code |
| [s2-floods.md](s2-floods.md) | Callers without the key took the descriptors and memory of a node and its etcd, and kept peers out |
| [s3-hdf5-is-only-data.md](s3-hdf5-is-only-data.md) | An HDF5 import was more than data |
| [h1-uneven-states.md](h1-uneven-states.md) | An uneven state failed on nodes that had room for it |
| [h2-lasting-troubles.md](h2-lasting-troubles.md) | The same trouble came back for ever |
| [h13-memory-in-transit.md](h13-memory-in-transit.md) | Letters and migrants took a node past its memory limit |
| [h3-wide-histories.md](h3-wide-histories.md) | A wide history was never saved |
| [h4-failing-setup.md](h4-failing-setup.md) | A `setup` that failed only on the nodes took the cluster down |
| [h5-nodes-that-cannot-rejoin.md](h5-nodes-that-cannot-rejoin.md) | Nodes that return, and cannot rejoin |
| [h6-sound-models.md](h6-sound-models.md) | Sound models that failed |
| [h7-slow-readers.md](h7-slow-readers.md) | Readers lost their step, or never ended |
| [h8-unreadable-exports.md](h8-unreadable-exports.md) | Results could not be read |
| [h9-local-mishaps.md](h9-local-mishaps.md) | Local commands crashed or refused after small mishaps |
| [h10-hung-witness.md](h10-hung-witness.md) | A witness noticed a hung disk later than its vault |
| [h11-crowds-of-true-callers.md](h11-crowds-of-true-callers.md) | Nodes that all called each other at once broke their own links |
| [h12-slow-setup.md](h12-slow-setup.md) | A slow `setup` froze each node in turn |
| [h14-own-address.md](h14-own-address.md) | A node did not find itself in the cluster file |
| [h15-damaged-local-record.md](h15-damaged-local-record.md) | One wrong bit in a local run's record made it unreadable |
| [h16-origin-and-via.md](h16-origin-and-via.md) | `submit --from CLUSTER` ignored `--via` and `--timeout` |
| [h18-unnamed-failures.md](h18-unnamed-failures.md) | Some failures of a model named no step or place |
| [h17-copies-after-growing.md](h17-copies-after-growing.md) | A local run that was resumed on more nodes lacked copies |
| [h19-resume-keeps-too-much.md](h19-resume-keeps-too-much.md) | `resume --steps` passed the limit on kept steps |
| [h21-etcd-on-a-hung-disk.md](h21-etcd-on-a-hung-disk.md) | A node that ran etcd hung with its disk |
| [h22-keys-shared-by-a-group.md](h22-keys-shared-by-a-group.md) | One user's command locked another out of shared keys |
| [h32-readers-and-drains.md](h32-readers-and-drains.md) | A reader fails if its holders are drained and switched off |
| [h33-lost-step-on-a-busy-cluster.md](h33-lost-step-on-a-busy-cluster.md) | A kept step that has lost every copy is not recomputed while a run is active |
| [h29-imports-with-many-letters.md](h29-imports-with-many-letters.md) | An export with many letters could not be imported |
| [h30-draining-the-coordinator.md](h30-draining-the-coordinator.md) | Draining the coordinator failed the run, or never ended |
| [h31-very-wide-agents.md](h31-very-wide-agents.md) | Saving very wide agents took a node past its memory |
| [h34-drains-between-epochs.md](h34-drains-between-epochs.md) | Between two epochs a drain does not look at memory |
| [h35-job-from-a-wheel.md](h35-job-from-a-wheel.md) | The Slurm job starts no node with a wheel's `halo` |
| [h38-draining-a-full-disk.md](h38-draining-a-full-disk.md) | The drain of a full disk never ends while a run lacks a piece |
| [h39-traces-and-a-clock-ahead.md](h39-traces-and-a-clock-ahead.md) | A node whose clock is ahead deletes other nodes' call traces |
| [h36-job-with-a-late-keeper.md](h36-job-with-a-late-keeper.md) | A Slurm job gives up beside a cluster that has just started |
| [h37-node-that-goes-during-its-drain.md](h37-node-that-goes-during-its-drain.md) | A drain calls its node bad input if that restarts |
| [h23-ipv6-hosts-without-a-port.md](h23-ipv6-hosts-without-a-port.md) | An IPv6 host without a port loses its brackets |
| [h24-reuse-refuses-its-own-run.md](h24-reuse-refuses-its-own-run.md) | `--reuse` refuses the same run, or drops options in silence |
| [h20-margins-for-meters.md](h20-margins-for-meters.md) | A metered substance in a periodic world took thousands of times its memory |
| [a1-two-of-three.md](a1-two-of-three.md) | Why two machines of three may need an operator |
| [a2-first-start.md](a2-first-start.md) | Why a first start waits for all keepers |
| [a3-rule-takes-every-node.md](a3-rule-takes-every-node.md) | A rule took one node after another |
| [a4-new-names.md](a4-new-names.md) | A node escaped probation under new names |
| [p30-p39-timeouts.md](p30-p39-timeouts.md) | `--timeout` did too little, and too much |
| [p30-crashes-in-commands.md](p30-crashes-in-commands.md) | A model's crash killed a command |
| [n1-interrupted-uploads-stay.md](n1-interrupted-uploads-stay.md) | The files of an interrupted upload stay |
| [n2-no-fallback-after-the-end.md](n2-no-fallback-after-the-end.md) | A finished run had no save to fall back on |
| [n5-first-save-and-room.md](n5-first-save-and-room.md) | A first save did not wait for the room that was being made for it |
| [p41-states-that-piled-up.md](p41-states-that-piled-up.md) | States piled up while a lost saved step was recomputed |
| [f1-late-followers.md](f1-late-followers.md) | A new coordinator began without nodes that still trusted the old one |
| [f2-false-advice.md](f2-false-advice.md) | Clients advised `recover` for sound machines |
| [f3-padding.md](f3-padding.md) | Padding from a rule's stack |
| [f4-stolen-ports.md](f4-stolen-ports.md) | Local runs took each other's ports |
| [f5-two-unsteady-tests.md](f5-two-unsteady-tests.md) | Two more tests that failed now and then |
| [f6-a-schedule-over-its-processor-time.md](f6-a-schedule-over-its-processor-time.md) | A schedule passes its processor time under the sanitizers |
