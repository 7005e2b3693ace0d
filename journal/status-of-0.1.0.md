# The bugs and bars of 0.1.0

[The bugs](#the-bugs), and the bars that were set for halo, as they stood when they were last measured. A miss is in bold. "Real machines" are the rented one-core virtual
machines of [earlier-clusters.md](earlier-clusters.md), where each figure is from one run. A name that begins with `test_` is in
[tests/system](../tests/system), and is run by `scripts/test`, or in part by `scripts/test --long`.

**No figure here is of the present code, and nothing has been run on real machines since 515ecaa.** The first two groups of bars, and the rows that link to
many-threads, uneven.csv, or joining and draining, were measured between 1c83617 and 3a68d03. Other figures of speed, memory and faults are of 06bede6 or earlier, unless
they name a commit: its stepper and balancer were replaced in 31c8c27. The page that a row links to has the commit. A figure that has none there either is of 3a68d03 or earlier.

## The bugs

Each row is one cause, or one kind of them. [known-issues.md](../docs/known-issues.md) says what a user sees of those that are open, and
[the journal](bugs.md) has the many that the project's own fault tests found. A name such as `BrokenLinks` is a suite of [tests/unit](../tests/unit).

| | Bug | State | Test | Journal |
| --- | --- | --- | --- | --- |
| | ***Confirmed data is lost*** | | | |
| L1 | Metadata is committed that cannot be read back | fixed | `MetadataLimits`, `test_odd_names` | [l1-unreadable-record](bugs/l1-unreadable-record.md) |
| L2 | An error in reading is taken for absence | fixed | `test_unreadable_files`, `FailingReads` | [l2-errors-taken-for-absence](bugs/l2-errors-taken-for-absence.md) |
| L3 | A copy is counted that is not there | fixed; two damaged copies are put together only up to [a limit](../docs/limits.md) | `test_counted_copies`, `test_lasting_drains`, `BadDisk`, `DamagedCopies`, `LastingDrain`, `UnmarkedDrain`, `DrainWithoutMark` | [l3-copies-that-are-not-there](bugs/l3-copies-that-are-not-there.md) |
| L4 | `recover` is not safe beside machines that live, or during an import's upload | fixed; a partition that nothing crosses is [a limit](../docs/limits.md) | `LivingMachines`, `TwoSides`, `InheritedUpload`, `test_two_sides` | [l4-recover-beside-living-machines](bugs/l4-recover-beside-living-machines.md) |
| L5 | A folder is locked by its inode and written by its path | fixed | `test_locked_folders` | [l5-folder-locked-and-written](bugs/l5-folder-locked-and-written.md) |
| L6 | Repeating `submit --from CLUSTER --forget-earlier` deletes the run that it made | fixed | `test_repeated_submit` | [l6-repeated-submit](bugs/l6-repeated-submit.md) |
| L7 | `job.sbatch` discards results | fixed | `test_slurm_job` | [l7-job-discards-results](bugs/l7-job-discards-results.md) |
| L8 | A user's own files are deleted | fixed | `test_users_files` | [l8-users-files](bugs/l8-users-files.md) |
| L17 | A failed export through a link destroys the earlier file | fixed | `test_planted_links` | [l17-export-through-a-link](bugs/l17-export-through-a-link.md) |
| L19 | The only state from which a result can be had is deleted for room, drained or left on one disk | fixed | `OnlySource` | [l19-only-source](bugs/l19-only-source.md) |
| L20 | Two lost machines take every state of an imported run | fixed | `ImportedRun`, `ImportOnFourMachines` | [l20-import-on-the-same-pair](bugs/l20-import-on-the-same-pair.md) |
| L21 | A Slurm job archives nothing if halo is upgraded under it | fixed | `test_slurm_job` | [l21-upgrade-under-a-job](bugs/l21-upgrade-under-a-job.md) |
| L22 | Copies that were made in one rack stay there | fixed | `Racks` | [l22-copies-in-one-rack](bugs/l22-copies-in-one-rack.md) |
| L9 | Success is reported for what was not written | fixed | `test_durable_writes` | [l9-written-and-synced](bugs/l9-written-and-synced.md) |
| L18 | The voters sync metadata that was damaged before it was encrypted | fixed | `test_damaging_coordinator`, `MetadataLog`, `TcpNetworkTest` | [l18-damaged-record-at-the-witnesses](bugs/l18-damaged-record-at-the-witnesses.md) |
| L16 | A repair of the metadata gives up a save whose replicas have yet to join | fixed | `MetadataMerge`, `TwoSavesOfOneStep`, `SpareAtRest` | [l16-saves-of-late-holders](bugs/l16-saves-of-late-holders.md) |
| U1 | `recover` during an upgrade from 1c83617 loses a run | fixed | `test_upgraded_clusters`, `ReleasedMetadata` | [u1-u2-upgrades](bugs/u1-u2-upgrades.md) |
| U2 | An upgrade that is undone and made again gives stale answers | fixed | `MetadataMerge` | [u1-u2-upgrades](bugs/u1-u2-upgrades.md) |
| U3 | After an upgrade from 1c83617, the files of a run that was forgotten long ago make the cluster wait for an operator | fixed | `test_upgraded_clusters`, `ReleasedMetadata` | [u3-u4-forgotten-before-an-upgrade](bugs/u3-u4-forgotten-before-an-upgrade.md) |
| U4 | At an upgrade from 1c83617, a run that was forgotten long ago returns and stops the latest | fixed | `ReleasedMetadata` | [u3-u4-forgotten-before-an-upgrade](bugs/u3-u4-forgotten-before-an-upgrade.md) |
| L10 | A Slurm job that has lost half its voters archives nothing | fixed | `test_slurm_job` | [l10-job-without-quorum](bugs/l10-job-without-quorum.md) |
| L11 | A refused `--overwrite` deletes the run | fixed | `test_reuse` | [l11-refused-overwrite](bugs/l11-refused-overwrite.md) |
| L12 | A job's node loses its data if a later start is refused | fixed | `test_slurm_job` | [l12-refused-restart](bugs/l12-refused-restart.md) |
| L13 | A Slurm job loses kept steps at its time limit | fixed | `test_slurm_job` | [l13-kept-steps-at-the-time-limit](bugs/l13-kept-steps-at-the-time-limit.md) |
| | ***Wrong answers*** | | | |
| W1 | g++ 12's loop vectoriser miscompiles plain C++, and other arithmetic differs | fixed | `test_compilers`, `test_plain_build` | [w1-no-vectoriser](bugs/w1-no-vectoriser.md) |
| W2 | Importing an export with its own seed duplicates agents | fixed | `test_continuing` | [w2-ids-after-an-import](bugs/w2-ids-after-an-import.md) |
| W3 | A continued run loses or swaps state | fixed | `test_continuing` | [w3-whole-exports](bugs/w3-whole-exports.md) |
| W4 | Substances pass through impermeable walls | fixed; a large grid with rates 10^12 apart fails, which is [a limit](../docs/limits.md) | `Walls`, `ExtremeDishes`, `test_extreme_models` | [w4-substances-and-walls](bugs/w4-substances-and-walls.md) |
| W5 | `plot.share` puts a sparse population into one slab | fixed | [plot_test.cpp](../tests/unit/api/plot_test.cpp) | [w5-even-shares](bugs/w5-even-shares.md) |
| W6 | `setup` is not the same everywhere | fixed | `test_impure_setup` | [w6-impure-setup](bugs/w6-impure-setup.md) |
| W7 | Another run's result is returned, with exit code 0 | fixed | `test_repeated_submit`, `test_reuse`, `test_notebook` | [w7-another-runs-result](bugs/w7-another-runs-result.md) |
| W8 | A command whose answer is lost acts twice | fixed | `LostAnswer` | [w8-lost-answers](bugs/w8-lost-answers.md) |
| W9 | Types are accepted that the engine misreads | fixed | `test_struct_layouts` | [w9-misread-structs](bugs/w9-misread-structs.md) |
| W10 | A large stack frame overwrites the heap | fixed | `test_stacks` | [w10-stacks](bugs/w10-stacks.md) |
| W11 | Checks pass what is wrong, and exports mislead | fixed; that a sum is 0 between its observations is refuted as a bug | `test_diff_verify_and_check` | [w11-checks-that-passed](bugs/w11-checks-that-passed.md) |
| W12 | `chance` is never true for a tiny probability, and an eater that is eaten loses its meal | fixed | [random_test.cpp](../tests/unit/api/random_test.cpp), `test_cell_library` | [w12-libraries](bugs/w12-libraries.md) |
| W13 | The Slurm job knows an import by one of its files | fixed | `test_slurm_job` | [w13-import-of-several-files](bugs/w13-import-of-several-files.md) |
| W14 | The parts of an export overlap if the step is recomputed between them | fixed | `test_consistent_answers` | [w14-parts-that-overlap](bugs/w14-parts-that-overlap.md) |
| W15 | Python ignores the labels of a first state's grid | fixed | `test_python` | [w15-labelled-grids](bugs/w15-labelled-grids.md) |
| W16 | A run at rest tells no recoveries | fixed | `test_consistent_answers` | [w16-recoveries-at-rest](bugs/w16-recoveries-at-rest.md) |
| W17 | `--reuse` reports a run that is given another end meanwhile | fixed | `test_consistent_answers` | [w17-reuse-and-another-end](bugs/w17-reuse-and-another-end.md) |
| W18 | `verify` does not read an import if a save has its step | fixed | `test_consistent_answers` | [w18-hidden-import](bugs/w18-hidden-import.md) |
| W19 | Two nested fields get one name in VTKHDF | fixed | `test_parts` | [w19-fields-of-one-name](bugs/w19-fields-of-one-name.md) |
| W20 | An export that is killed leaves files of two steps | fixed | `test_diff_verify_and_check` | [w20-export-killed-among-files](bugs/w20-export-killed-among-files.md) |
| W21 | The metrics give an observable the wrong step | fixed | `test_live_page` | [w21-lagging-observables](bugs/w21-lagging-observables.md) |
| W22 | `log1p`, `sinh`, `cosh` and four more give infinity just short of the end of their range, and `tgamma` and `lgamma` lose digits at some negative arguments | fixed | `Math` | [w22-early-overflow](bugs/w22-early-overflow.md) |
| W23 | A branch from an ending counts as done if it is continued from its first step | fixed | `test_slurm_job`, `test_feedback` | [w23-branch-at-its-first-step](bugs/w23-branch-at-its-first-step.md) |
| W24 | `verify --sample` calls a sound archive wrong | fixed | `test_sample` | [w24-sampled-archives](bugs/w24-sampled-archives.md) |
| W25 | An SWC export leaves out the branches of a dead parent | fixed | `test_exports_of_any_model` | [w25-branches-of-the-dead](bugs/w25-branches-of-the-dead.md) |
| W26 | A sweep renumbers observables, and a first state drops the ids of an index | fixed | `test_notebook` | [w26-names-and-indexes-in-python](bugs/w26-names-and-indexes-in-python.md) |
| W27 | The archive of a step that a repair has kept lacks its last observables | fixed | `ArchivedHistory` | [w27-ledger-of-a-repaired-step](bugs/w27-ledger-of-a-repaired-step.md) |
| W28 | `epidemic` and `cortex` use an imported number as an unchecked index | fixed | `test_import` | [w28-imported-indexes](bugs/w28-imported-indexes.md) |
| W29 | A `Run` answers with the results of the run that has overwritten it | fixed | `test_notebook` | [w29-overwritten-runs-in-python](bugs/w29-overwritten-runs-in-python.md) |
| W39 | A watcher misses the recovery of a resumed run | fixed | `test_consistent_answers` | [w39-recovery-between-two-clusters](bugs/w39-recovery-between-two-clusters.md) |
| W40 | An export ignores options that it cannot follow | fixed | `test_export` | [w40-ignored-export-options](bugs/w40-ignored-export-options.md) |
| W37 | `--reuse` reports a run that overwrites the one that it found | fixed | `test_reuse` | [w37-reuse-reports-another-run](bugs/w37-reuse-reports-another-run.md) |
| W38 | Python's `stop` and `wait` return at once on a run that another has resumed | fixed | `test_reuse` | [w38-python-and-a-resumed-run](bugs/w38-python-and-a-resumed-run.md) |
| W35 | A repair of the metadata drops a confirmed resume if the stale side has finished the run | fixed | `MetadataMerge` | [w35-dropped-resume](bugs/w35-dropped-resume.md) |
| W36 | An earlier run that returns stops the one that was submitted after `recover` | fixed: where the latest run is in doubt, commands must name theirs | `TwoSides`, `MetadataMerge` | [w36-latest-run-after-a-repair](bugs/w36-latest-run-after-a-repair.md) |
| W41 | The Slurm job does not see an edited header of `$CPLUS_INCLUDE_PATH` | fixed | `test_job_continuation` | [w41-headers-of-the-include-path](bugs/w41-headers-of-the-include-path.md) |
| | ***Security*** | | | |
| S1 | Code is run from the working folder, or from another user's cache | fixed | `test_foreign_code` | [s1-foreign-code](bugs/s1-foreign-code.md) |
| S2 | A caller without the key takes the descriptors and memory of a node or its etcd, and keeps peers out | fixed; **open** for a stranger at a stopped node's address | `test_floods`, `PassTest`, `EtcdProxyTest` | [s2-floods](bugs/s2-floods.md) |
| S3 | An HDF5 import can bring the command's memory into agents, or kill the command | fixed | `test_hostile_hdf5` | [s3-hdf5-is-only-data](bugs/s3-hdf5-is-only-data.md) |
| | ***Sound runs that fail, hang or crash*** | | | |
| H1 | An uneven state fails on nodes that have room for it | fixed; **open** if one step gathers most agents | `UnevenMemory`, `test_uneven_memory` | [h1-uneven-states](bugs/h1-uneven-states.md) |
| H2 | The same fault comes back for ever, and nobody is blamed | fixed; **open:** one very slow disk holds up every save, and a coordinator with a very slow link keeps its role | `LastingFaults`, `FaultyKeepers`, `FaultyDisks`, `History`, `test_lasting_faults`, `test_damaging_coordinator` | [h2-lasting-troubles](bugs/h2-lasting-troubles.md) |
| H3 | Ordinary use reaches the limits of the metadata, of a history's file and of descriptors | fixed | `test_long_sweeps`, `test_wide_histories` | [h3-wide-histories](bugs/h3-wide-histories.md) |
| H4 | A `setup` that loops or crashes only on the nodes takes the cluster down | fixed | `test_impure_setup` | [h4-failing-setup](bugs/h4-failing-setup.md) |
| H5 | Voters are known by the spelling of their addresses | fixed | `test_absent_voters`, `MovedVoter` | [h5-nodes-that-cannot-rejoin](bugs/h5-nodes-that-cannot-rejoin.md) |
| H6 | A sound model fails at the edges of the solver, of pair sums and of geometry | fixed | `test_extreme_models` | [h6-sound-models](bugs/h6-sound-models.md) |
| H7 | Readers lose their step, or never end | fixed | `test_slow_readers` | [h7-slow-readers](bugs/h7-slow-readers.md) |
| H8 | Some results cannot be exported or read | fixed | `test_exports_of_any_model` | [h8-unreadable-exports](bugs/h8-unreadable-exports.md) |
| H9 | Local commands crash or refuse after small mishaps | fixed | `test_local_errors` | [h9-local-mishaps](bugs/h9-local-mishaps.md) |
| H10 | A voter keeps its seat after its node has found that the disk hangs | fixed | `HungDisk`, `test_lost_disks` | [h10-hung-witness](bugs/h10-hung-witness.md) |
| H11 | Nodes that all call each other at once break their own links | fixed; **open:** with far too few cores, nodes are taken for dead | `CrowdTest`, `SlowCallTest`, `test_crowded_cores` | [h11-crowds-of-true-callers](bugs/h11-crowds-of-true-callers.md) |
| H12 | A slow `setup` freezes each node in turn, with false recoveries and false advice | fixed | `SlowLoad`, `BlockedLoad`, `test_slow_setup` | [h12-slow-setup](bugs/h12-slow-setup.md) |
| H14 | A node with no `--address` does not find itself in the cluster file | fixed | `test_own_addresses` | [h14-own-address](bugs/h14-own-address.md) |
| H15 | One wrong bit in a local run's metadata makes it unreadable | fixed | `test_consistent_answers` | [h15-damaged-local-record](bugs/h15-damaged-local-record.md) |
| H16 | `submit --from CLUSTER` ignores `--via` and `--timeout` | fixed | `test_own_addresses` | [h16-origin-and-via](bugs/h16-origin-and-via.md) |
| H18 | Some failures of a model name no step or place, and `exit` in a rule is blamed on memory | fixed | `test_named_failures` | [h18-unnamed-failures](bugs/h18-unnamed-failures.md) |
| H17 | A local run that is resumed on more nodes lacks copies | fixed | `test_consistent_answers` | [h17-copies-after-growing](bugs/h17-copies-after-growing.md) |
| H19 | `resume --steps` passes the limit on kept steps | fixed | `test_local_errors` | [h19-resume-keeps-too-much](bugs/h19-resume-keeps-too-much.md) |
| H21 | A node that runs etcd hangs with its disk | fixed | `test_lost_disks` | [h21-etcd-on-a-hung-disk](bugs/h21-etcd-on-a-hung-disk.md) |
| H22 | One user's command locks another out of keys that they share | fixed | `test_shared_keys` | [h22-keys-shared-by-a-group](bugs/h22-keys-shared-by-a-group.md) |
| H32 | A reader fails if its replicas are drained and switched off | fixed; **open** for a step that the run has passed | `test_moving_copies` | [h32-readers-and-drains](bugs/h32-readers-and-drains.md) |
| H33 | A kept step that has lost every copy is not recomputed while a run is active | **open**; the reader now says what to do | `test_moving_copies` | [h33-lost-step-on-a-busy-cluster](bugs/h33-lost-step-on-a-busy-cluster.md) |
| H29 | An export with many agent messages cannot be imported | fixed | `test_continuing` | [h29-imports-with-many-letters](bugs/h29-imports-with-many-letters.md) |
| H30 | Draining the coordinator fails the run, or never ends | fixed | `Resizing` | [h30-draining-the-coordinator](bugs/h30-draining-the-coordinator.md) |
| H31 | Saving very wide agents takes a node past its memory | fixed | `test_memory_in_transit` | [h31-very-wide-agents](bugs/h31-very-wide-agents.md) |
| H34 | Between two epochs a drain does not look at memory | fixed | `DrainThatWaitsForMemory` | [h34-drains-between-epochs](bugs/h34-drains-between-epochs.md) |
| H35 | The Slurm job starts no node with a wheel's `halo` | fixed | `test_package` | [h35-job-from-a-wheel](bugs/h35-job-from-a-wheel.md) |
| H38 | The drain of a full disk never ends while a run lacks a shard | fixed | `DrainAfterLostImport` | [h38-draining-a-full-disk](bugs/h38-draining-a-full-disk.md) |
| H39 | A node whose clock is ahead deletes other nodes' call traces | fixed | `test_lost_nodes` | [h39-traces-and-a-clock-ahead](bugs/h39-traces-and-a-clock-ahead.md) |
| H36 | A Slurm job gives up beside a cluster that has just started | fixed | `test_slurm_job` | [h36-job-with-a-late-keeper](bugs/h36-job-with-a-late-keeper.md) |
| H37 | A drain calls its node bad input if that restarts | fixed | `DrainOfANodeThatGoes` | [h37-node-that-goes-during-its-drain](bugs/h37-node-that-goes-during-its-drain.md) |
| H23 | An IPv6 host without a port loses its brackets | fixed | `test_own_addresses` | [h23-ipv6-hosts-without-a-port](bugs/h23-ipv6-hosts-without-a-port.md) |
| H24 | `--reuse` refuses the same run, or drops options in silence | fixed | `test_reuse` | [h24-reuse-refuses-its-own-run](bugs/h24-reuse-refuses-its-own-run.md) |
| H20 | A metered substance in a periodic world takes thousands of times its memory | fixed | `Solver.LongMovesAdd...` | [h20-margins-for-meters](bugs/h20-margins-for-meters.md) |
| A1 | Two machines of three need an operator, if the one that is lost was one of two voters | [a limit](../docs/limits.md) | `test_absent_voters` | [a1-two-of-three](bugs/a1-two-of-three.md) |
| A2 | A first start waits for all keepers | fixed for batch jobs; otherwise [a limit](../docs/limits.md) | `test_absent_voters`, `test_slurm_job` | [a2-first-start](bugs/a2-first-start.md) |
| A3 | A rule that gets nodes killed takes them all, if nothing restarts them | fixed, on six machines or more | `test_lasting_faults` | [a3-rule-takes-every-node](bugs/a3-rule-takes-every-node.md) |
| A4 | A node that takes a new name at each start escapes quarantine | fixed | `test_lasting_faults` | [a4-new-names](bugs/a4-new-names.md) |
| P30 | A model's crash kills a command by a signal | fixed | `test_stacks`, `test_slow_readers`, `test_model_debugging` | [p30-crashes-in-commands](bugs/p30-crashes-in-commands.md) |
| P30, P39 | `--timeout` does not end a command that is put off, and ends a `recover` before it can act | fixed | `HeldUp`, `LivingMachines`, `test_timeouts` | [p30-p39-timeouts](bugs/p30-p39-timeouts.md) |
| P33 | A cluster that is behind waits again for a node that it has heard | fixed | `TwoSides` | [l4-recover-beside-living-machines](bugs/l4-recover-beside-living-machines.md#which-nodes-are-waited-for) |
| N1 | The files of an interrupted upload stay | **open** | `test_inherited_uploads` | [n1-interrupted-uploads-stay](bugs/n1-interrupted-uploads-stay.md) |
| N5 | A first save does not wait for the room that is being made for it | fixed; **open:** a try that fails for lack of room can spoil the next ones | `PreviousSave` | [n5-first-save-and-room](bugs/n5-first-save-and-room.md) |
| N2 | A finished run has no save to fall back on | fixed; **open** where drains leave both saves on one pair of machines, and for copies of the earlier save that are lost with a disk | `PreviousSave`, `test_fallback` | [n2-no-fallback-after-the-end](bugs/n2-no-fallback-after-the-end.md) |
| H13 | Agent messages and migrants on their way take a node to three times its memory limit | fixed; **open** for the one step that outgrows it | `test_memory_in_transit` | [h13-memory-in-transit](bugs/h13-memory-in-transit.md) |
| P41 | While a lost saved step is recomputed, every state on the way stays on the disks | fixed | `PreviousSave` | [p41-states-that-piled-up](bugs/p41-states-that-piled-up.md) |
| | ***Why tests failed now and then*** | | | |
| F1 | A deposed coordinator says nothing, so its successor begins without some nodes | fixed | `Leadership` | [f1-late-followers](bugs/f1-late-followers.md) |
| F2 | A coordinator that is cut off has clients advise `recover` for sound machines | fixed | `Clients` | [f2-false-advice](bugs/f2-false-advice.md) |
| F3 | Padding from a rule's stack is copied into agents and agent messages | fixed | `Padding` | [f3-padding](bugs/f3-padding.md) |
| F4 | Local runs take each other's ports | fixed | `RealKeepers` | [f4-stolen-ports](bugs/f4-stolen-ports.md) |
| F5 | A busy node is taken for dead on an overloaded machine, and a test finds no worker | the second fixed; the first not seen again |  | [f5-two-unsteady-tests](bugs/f5-two-unsteady-tests.md) |
| F6 | A schedule passes its processor time under the sanitizers | fixed | `simulation` | [f6-a-schedule-over-its-processor-time](bugs/f6-a-schedule-over-its-processor-time.md) |
| | ***Found at 1c83617, and mended first*** | | | |
| K1 | A pair term with a local array gave wrong results | fixed in 3a68d03 | `test_compilers` | [no-promises](no-promises.md) |
| K2 | A zero had the wrong sign | fixed in 3a68d03 | `test_compilers` | [signed-zeros](signed-zeros.md) |
| K4 | `recover` at a voter that had been away wrote its stale metadata over newer | fixed in 3a68d03 | `test_stale_metadata` | [stale-records](stale-records.md) |
| K5 | Nodes of one machine took every voter's seat | fixed in 3a68d03 | `test_stale_metadata` | [witnesses-and-machines](witnesses-and-machines.md) |
| K6 | An old disk and a wiped former voter lost a finished run | fixed in 3a68d03 | `test_stale_metadata` | [stale-records](stale-records.md) |
| K7 | A copy that could not be read was counted | fixed in 3a68d03 | `test_unreadable_copies` | [counted-copies](counted-copies.md) |
| K8 | Data that was safe on two disks was lost with the metadata | fixed in 3a68d03 | `test_lost_metadata` | [entries](entries.md) |
| K10 | A batch job that was queued twice ran past the model's ending | fixed in 3a68d03 | `test_launchers`, `test_feedback` | [feedback](feedback.md) |
| K11 | Root's client followed another user's link | fixed in 3a68d03 | `test_planted_links` | [planted-links](planted-links.md) |
| K12 | Broken links or an unfit joiner stopped a run, and outside kills were blamed on its model | fixed in 3a68d03 | `BrokenLinks`, `UnloadableModel`, `test_runaway_rules` | [broken-links](broken-links.md) |
| K13 | A slow restore never ended, epochs were used again, and a node never found the cluster | fixed in 3a68d03 | `SlowReplica`, [seeds_that_failed.txt](../tests/simulation/seeds_that_failed.txt) | [slow-restores](slow-restores.md), [entries](entries.md), [draining](draining.md) |
| K14 | The solver found no answer for perfect sinks | fixed in 3a68d03 | `Convergence` | [substances](substances.md) |

## The three bottlenecks that matter most

1. **Waiting for the machine that is slowest just now.** It is about 30% of the main job on 64 real machines. [Sizing](sizing.md) has at most 5% left to give;
   eight steps of slack would give 10%, but we have found none that is free.
2. **The step of `cortex` on one core.** A third is the model's own rule, and the rest of [the profile](lean-step.md) is flat.
   [Pairs that are kept](in-place.md) for some steps might give a tenth.
3. **Moves and saves of agents that do not compress.** A byte costs these machines 13 ns, and that is where `spheres`, `jumpers` and `tumour` lose to 02fc94b.

## The bars

| Bar | Verdict | Figure | From |
| --- | --- | --- | --- |
| ***The main job, against 02fc94b*** | | | |
| 1.3 times as fast on 64 machines | met in three of the last four comparisons | 169 s against 232 (1.37) at 515ecaa; 160 and 169 against 247 (1.55, 1.46) at da5a4c3; 187 against 239 (1.28) at f2b8866. Before that, 1.07 to 1.22. The hosts were busy, and no one commit has had three pairs | [main-job.csv](../bench/results/main-job.csv) |
| 1.3 times on 8 machines of 8 cores | met | 137, 132 and 123 s against 185, over 225, and 227. One run made its first save at step 865, which is after 800 | [main-job.csv](../bench/results/main-job.csv) |
| 1.2 times at scale 12.8 on 64 | met, in one pair | 1.70 times | [main-job.csv](../bench/results/main-job.csv) |
| `cortex` on one core: 1.25 times | **missed** so far | A median of 1.13 times (0.88 to 1.31) on 13 real machines | [lean-step](lean-step.md) |
| `spheres`, `jumpers` and `tumour` on 64: 1.15 times | **missed** so far | One pair each, and all slower: 142 s against 120; step 86 of 100 after 110 s, against 116 s for all; 272 against 247 | [main-job.csv](../bench/results/main-job.csv) |
| No more halo bytes, and at most 100 bytes for a saved agent | met | 8 bytes a ghost against 11; 67 bytes, measured on one machine | [main-job.csv](../bench/results/main-job.csv) |
| The share of saves; 16 million `spheres` on 64 against 8; each shipped model on one core | not measured | | |
| ***More agents, and cheaper faults*** | | | |
| At its peak a node has 400 bytes for an agent of `spheres` or `cortex`, and 640 for `churning_spheres` | **missed** for `cortex` | 337, 441 and 487: the mean of 8 nodes, with saves, in one run each | [lean-step](lean-step.md) |
| Visible fields of idle agents cost at most 1.2 times private ones | met | The same memory, and 20 ms a step against 24, where no rule looks at them | [lean-step](lean-step.md) |
| 6 million `spheres` or 2 million `churning_spheres` on a machine of 4 GiB and 8 GiB of disk, with saves and a power loss | not measured on real machines | On one machine, survivors with 7.1 and 2.5 million peak at 2.1 and 1.8 GiB, and the runs finish | [streamed-restores](streamed-restores.md) |
| The main job with three faults takes at most 1.7 times as long | **missed** so far | 1.90 times, in one run: 321 s against 169, with the right digest. The faults were signals, so unsynced writes survived | [cheaper-faults](cheaper-faults.md) |
| ***The same bits*** | | | |
| Six models equal the reference on 1, 3 and 32 threads, two block sizes, scalar, AVX2 and AVX-512, g++ and clang++ | met | Equal; digests are pinned | `test_same_bits`, `test_models` |
| The same on awkward states | met | Equal | `AwkwardStates` in [tests/unit/exchange](../tests/unit/exchange) |
| The same on 2, 3, 8, 13 and 27 nodes, with each codec, on random layouts, and with `jump=0` | met | Equal | `test_same_bits` |
| Random models equal the reference, with both compilers | met | 500 at first, and 242 new ones at 3edceea | [random models](random-models.md) |
| The reference's digest on 8, 27 and 64 real machines | met | 16, 54 and 128 million agents; 20, 10 and 3 steps | [scaling](earlier-clusters.md#which-check-each-figure-had) |
| Each model passes its own check; diffusion converges to the analytic solution | met | Second order | `test_models`, [tests/unit/solver](../tests/unit/solver) |
| Bad input gets exit code 2 and is named; a NaN or a throw names the agent and step | met | | `test_bad_input`, `test_user_models`, `test_import` |
| ***Speed and memory on one machine*** | | | |
| `spheres` on one core is at least as fast as LAMMPS | met | 2.94 times, with AVX2 | [performance](earlier-performance.md) |
| Twice LAMMPS, on one core and on 8 nodes against 8 ranks | met | 2.94 on one core; 3.19 on 8 | [performance](earlier-performance.md) |
| 1.25 times LAMMPS with `precision=double` | met | 2.62 on one core; 2.25 on 8 | [performance](earlier-performance.md) |
| The main job is 3 times `v0.1.0` | **missed** | 2.76 times with AVX2 (2.37 to 3.10), of which 1.7 to 1.9 is one defect; 1.64 on one core with AVX-512 | [performance](earlier-performance.md) |
| No other benchmark is slower | met | 2.3 to 3.0 times as fast with AVX2, at reduced sizes; `epidemic` is level | [performance](earlier-performance.md) |
| The final commit is timed against both, three times each | met, but for one commit | 06bede6 against LAMMPS. Against `v0.1.0`, 7b4f214, which has the same step but lacks a small change to the balancer | [performance](earlier-performance.md) |
| A plainly written model is twice a plain cell list | met | 2.64 times | [performance](earlier-performance.md) |
| 16 threads reach 85% of 16 separate runs, and later 90% | met in stepping; 90% is **missed** with the last save | 94% (92 to 104); 86% (83 to 92) with the save. `cortex` on 8 threads: 93% (88 to 102) | [many-threads](many-threads.md) |
| 8 nodes reach 90% of 8 separate runs, and later 95% | **missed** | 88% (73 to 90); 81% with the last save | [many-threads](many-threads.md) |
| 100 distant strays cost at most twice the colony alone | met | 1.2 times | [uneven.csv](../bench/results/uneven.csv) |
| No model is over 5% slower with default threads than with one | met in the median | 0.80 times as long with 300 agents; 0.86 with 4,000, where one run of three took 1.08 | [uneven.csv](../bench/results/uneven.csv) |
| A large grid is 6 times as fast on 8 threads, and on 8 nodes | **missed** | 5.9 times (5.5 to 6.8), or 4.6 against one thread's quieter runs; 3.5 on nodes | [many-threads](many-threads.md) |
| So is a large substance | **missed** | 4.8 and 3.9 times; separate runs allow 6.8 | [many-threads](many-threads.md) |
| So is making the first state, on 8 threads | **missed** | 5.3 times (4.9 to 6.5) | [many-threads](many-threads.md) |
| `clump` on 8 nodes takes at most 1.3 times as long as on 8 threads | **missed** | 1.5 times (1.3 to 1.8); a costly clone 1.6, a hot spot that jumps 2.0, and a collapse 2.1 | [uneven.csv](../bench/results/uneven.csv) |
| At most 450 bytes an agent while stepping, and later 350 | met | 322 | [performance](earlier-performance.md) |
| At most 750 bytes an agent during a save, and later 600 | met | 593; 595 on 8 real machines | [performance](earlier-performance.md), [scaling](earlier-clusters.md#saving) |
| `epidemic` takes under a second | met | 0.49 s | [performance](earlier-performance.md) |
| 8 nodes run 20,000 steps with flat memory and disk | met | 436 to 446 MB, and 197 to 265 MB that ended at 201, in one run | [performance](earlier-performance.md) |
| ***The exchange*** | | | |
| At most 8 bytes a ghost | met for `spheres` | 6.9 to 7.2; 13.6 if all 256 bytes are visible | [scaling](earlier-clusters.md#where-a-step-goes) |
| Border, encoding and decoding take at most 3% of a step | met | 1.6 to 2.0% on real machines | [scaling](earlier-clusters.md#where-a-step-goes) |
| `auto` is within 3% of `raw` when every bit changes | met, within the noise | The same bytes; time -2.2%, from -2.7% to +7.8% | [performance](earlier-performance.md) |
| With wide ghosts, the exchange is at most 25% of a step on 8 and 27 real machines | met, if waiting is not counted | 13% and 10%; with all waiting, 30% and 36% | [scaling](earlier-clusters.md#where-a-step-goes) |
| A wrong key, version or model, or garbage, is refused and the run goes on | met | | `test_intruders`, [promises](../docs/promises.md) |
| Codecs and transports are compared on real machines, with both packet sizes | met | | [codec](halo-codec.md), [transport](transport.md) |
| ***Saves and recovery*** | | | |
| Promises 3 and 4: a saved step is on two machines and announced in order, and none is made from part of a border | met in the checks | No violation there, but see L3 and L4 in [the bugs](#the-bugs) | [promises](../docs/promises.md) |
| Promise 5: old disks catch up, and what can be recomputed is recomputed, not waited for | **in part** | No violation in the checks, but see L3 and L4. A history or a kept step that has lost every copy is recomputed too | [faults](../docs/saves.md#a-history-that-is-lost) |
| Each fault has a test with real processes and etcd | met | The test of a busy node failed once, at low priority on an overloaded machine, where its loop gets almost no time | `test_lost_nodes`, `test_lost_disks`, `test_partitions` |
| On 8 real machines: power loss on one and on all, a destroyed machine, a pause, a partition | met | The digest of runs without faults | [scaling](earlier-clusters.md#faults) |
| Stepping resumes within 30 s of a machine's loss, and later 15 s, even in a save | met | 6.2 to 7.9 s on 8. With both copies of a shard cut off, 36 s | [scaling](earlier-clusters.md#faults) |
| Saves at most 120 s apart cost at most 10% | met | 9.7% over six, on disturbed hosts | [scaling](earlier-clusters.md#saving) |
| They cost at most 5% | **missed** on real machines | The same; 6.0 and 8.6% in the quiet stretches, before saves were made cheaper. 1.4% on one machine | [scaling](earlier-clusters.md#saving), [performance](earlier-performance.md) |
| A step's p99 is at most twice the median, saves included | **missed** on real machines | 2.5 times there, before saves were made cheaper. On one machine 1.7, and 1.5 to 2.3 with frequent saves | [scaling](earlier-clusters.md#saving), [performance](earlier-performance.md) |
| ***Balancing*** | | The first seven rows are of the balancer that 31c8c27 deleted. They have not been measured with the present one | |
| `tumour` and `cortex` on 27 nodes: median imbalance 1.10 | **missed** | 1.12 and 1.14, where even `spheres` had 1.105 | [balancing](balancing.md) |
| Worst imbalance 1.5 | met | 1.23 and 1.45 | [balancing](balancing.md) |
| Rebalancing takes at most 5% | met | 2.6% and 0.9% | [balancing](balancing.md) |
| `tumour` is twice as fast as with `--balance off` | met | 110 s; the other was stopped at 231 s | [balancing](balancing.md) |
| On even `spheres`, balancing costs at most 1% | met | 36.7 and 36.9 s, against 36.9 and 36.4 | [balancing](balancing.md) |
| `jumpers`, with forced layouts and faults in hand-overs, equals the reference | met | | [the independent check](independent-check.md) |
| `tumour` at side 360 on 27 real machines, one slowed, one added, one drained | met | Finished; 2 windows equal the reference | [scaling](earlier-clusters.md#uneven-models) |
| A node joins or is drained, and no other stops for more than two steps' time | **missed** narrowly | 1.5 to 3.0 steps on one busy machine, where it was 10 to 41, and a calm run has 1.6 to 3.5. Draining the coordinator still saves and restores | [joining and draining](joining-and-draining.md) |
| Faults in the middle of that, with `jumpers` at `jump=40` and `jump=0` | met | The reference's digests | `test_resizing` |
| ***Scale, on real machines*** | | | |
| Efficiency of stepping: 90% on 64 | **missed** | 44% at 06bede6; 8aa5f68 kept 50% on those machines, and an earlier commit 54% on quieter ones | [scaling](earlier-clusters.md) |
| 85% on 216 | **missed** | 49%. A later commit kept 39% on 214 more unequal machines, where its balancer made no move at an imbalance of 1.70 | [scaling](earlier-clusters.md) |
| 85% on 1,000 | not measured | The 1,000 machines could not be had in two tries, nor 512. The largest real cluster was 216 | [scaling](earlier-clusters.md) |
| On 1,000: 75% over 2,000 steps with two saves | not measured | On 216, over 300 steps and one save: 41%; later, on 214: 34% | [scaling](earlier-clusters.md) |
| On 1,000: the first step within 60 s | not measured | On 216: 4.4 s; later, on 214: 5.4 s | [scaling](earlier-clusters.md) |
| On 1,000: stepping resumes within 30 s of a machine's destruction | not measured | On 216: 15.3 s; later, on 214: 18.0 s | [scaling](earlier-clusters.md#faults) |
| On 1,000: the coordinator and etcd each use under 20% of a core | not measured | On 216: at most 5.5% and 2.3%; later, on 214: 11.3% and 3.0% | [scaling](earlier-clusters.md#what-the-coordinator-costs) |
| On 1,000: a tumour's median imbalance is at most 1.15 | not measured | On 215: 1.39, which would miss | [scaling](earlier-clusters.md#uneven-models) |
| At full size, the ledger holds, windows equal the reference, and two layouts, one with a fault, agree | not measured on 1,000 | All three hold on 216, and later on 214 | [scaling](earlier-clusters.md#which-check-each-figure-had) |
| With 16 million agents, 64 machines are 5.6 times as fast as 8 | **missed** | 3.1 times at 06bede6, on busy hosts; 4.1 earlier | [scaling](earlier-clusters.md#shorter-runs-16-million-agents-in-all) |
| 216 are faster than 64 | met | 1.9 times, on 215 | [scaling](earlier-clusters.md#shorter-runs-16-million-agents-in-all) |
| On 64: `cortex` to 100 million agents, with a machine lost | met | 102 million in 226 s, with a digest that is [withdrawn](skipped-rounding.md). At 515ecaa, 321 s with three faults | [scaling](earlier-clusters.md#uneven-models) |
| On 64: `jumpers` with `jump=0`, beside the bounded one | met | 513 ms a step against 312 | [scaling](earlier-clusters.md#where-a-step-goes) |
| 85% on 8 machines of 8 cores, with 20 million agents each | **missed** | 84%, or 90% after its one move; the answer was not checked | [scaling](earlier-clusters.md#machines-of-8-cores) |
| 80% on 8 machines with 1,500-byte packets | **missed** | 76% | [scaling](earlier-clusters.md) |
| Plots, raw figures, a checked cost model and a projection | met | | [scaling](earlier-clusters.md#a-cost-model) |
| ***Trying to break it*** | | | |
| 20,000 simulated schedules, some of 1,000 nodes, with no violation | met up to 06bede6 | Three times, on different seeds; and 36 of 1,000 nodes and 2 of 2,000. Two more campaigns failed 2 and 19 schedules: a kept step that was not recomputed, and mistakes of the test | [simulation](simulation.md) |
| 300 faults on real processes, with no violation | met up to 06bede6 | 327, 330, 324, 331 and 326, after a first 328 had found a false report by `verify` | [the independent check](independent-check.md) |
| 50 faults on 16 real machines, with no violation | met at 7b4f214 | 53 on 18 machines; 56 on 17 and 45 on 16 before that | [the independent check](independent-check.md#on-real-machines) |
| The simulation and the real processes again, on the final engine | met at 06bede6, which is not the final engine; **not repeated** in full | On the engine of 06bede6, with no violation: 20,006 new schedules, 326 faults, and 209 more that also hang disks and destroy histories and kept steps | [simulation](simulation.md), [the independent check](independent-check.md) |
| 30 faults on real machines, on the final engine | met at 06bede6; **not repeated** | 31 on 18 machines, on the engine of 06bede6, with no violation; the 53 were on 7b4f214. None was aimed at every copy of a kept step, and the checks of rollbacks and of the disks say nothing there | [the independent check](independent-check.md#after-the-faster-engine) |
| Eight planted bugs are caught | met | 19 of 19 at f35a664; some only by unit tests. Again at 3edceea, by the nearest unit tests or the simulation, and not on real processes | [planted bugs](planted-bugs.md) |
| Every parser is fuzzed for 10 minutes | met at ab6fb4b, for halo's own | 13 targets. `solver_fuzz`, the present frames and the metadata's patches came later. Of a model's own fields in a forged frame, only `bool`s are validated | [fuzzing](fuzzing.md) |
| Without the key, nobody can submit, read or stop | met | 2,530 tries | [promises](../docs/promises.md), [SECURITY.md](../SECURITY.md) |
| No known bug loses data or gives a wrong answer | met | [The limits](../docs/limits.md) say what no system can do | [the bugs](#the-bugs) |
| ***Using it*** | | | |
| The demo takes under two minutes on four cores | met | 86 s after the build, on a busy machine | `scripts/demo` |
| Each benchmark is one command that checks its answer; `v0.1.0` is the baseline | met | | [bench/](../bench), [the baseline](earlier-performance.md#the-baseline) |
| In a fresh Debian 12, both commands work, and a new user writes, runs and plots a model | **in part** | The demo and the new model worked. `scripts/test` installed all that it needs, but two tests failed on an overloaded machine, and four stages were not finished. At 3edceea the demo, the installation and `format` worked again; no other stage was run | [first use](first-use.md) |
| From a bare root with only Python and the wheel, and no root, to a picture of one's own model on 4 nodes in 5 minutes | met | 33 s on Debian 11 and 27 s on Debian 13, with an animation and a small sweep | `test_package`, [wheel](wheel.md) |
| `auditwheel` says `manylinux_2_28` | met | glibc 2.31, 2.36 and 2.41 were run; 2.28 was checked only by its symbols | `test_package`, [install](../docs/install.md) |
| The wheel's engine is within 5% of the source build, with the same digests | met | 0.99 to 1.02 times the processor time, on one core | [wheel](wheel.md) |
| Bad input in Python says what to change | met | | `test_python` |
| An open live page slows the main job by at most 3% | met in processor time | -0.7% to +2.3% for the nodes in six pairs of runs. Wall time, on a machine too busy to tell, was -3% to +16% | [live page](live-page.md) |
| The journal has an entry for each key decision, every bug found, and an index | met | | [journal/](.) |
