# One file for each bug

How it showed, its cause, its fix with the attempts that failed, its test and its cost. [docs/known-issues.md](../../docs/known-issues.md) says which are open.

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
| [unsequenced-operands.md](unsequenced-operands.md) | Lanes drew in another order; a trace that never ended; a read past a row's end |
