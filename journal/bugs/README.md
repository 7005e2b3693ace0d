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
| [absent-enum-refuses-import.md](absent-enum-refuses-import.md) | An enum that the file lacked refused the import |
| [absorbing-wall-breaks-a-link.md](absorbing-wall-breaks-a-link.md) | An absorbing wall broke a link |
| [archive-drops-rows-that-the-nodes-have.md](archive-drops-rows-that-the-nodes-have.md) | Later archives lacked rows that the nodes had |
| [archive-links-damaged-rows.md](archive-links-damaged-rows.md) | Damaged rows were linked into every later archive |
| [archive-of-first-state-lacks-its-frame.md](archive-of-first-state-lacks-its-frame.md) | An archive of an imported state lacked that step's frame |
| [archive-takes-rows-of-another-model.md](archive-takes-rows-of-another-model.md) | An archive took rows of another model |
| [archives-grow-with-copies-of-one-frame.md](archives-grow-with-copies-of-one-frame.md) | Each periodic archive added a copy of the last frame |
| [attachment-prefers-low-ids.md](attachment-prefers-low-ids.md) | Attachment preferred low ids |
| [bool-mask-is-255.md](bool-mask-is-255.md) | True in a mask was 255 |
| [box-face-is-rounded-twice.md](box-face-is-rounded-twice.md) | A box could begin one bit too high |
| [branch-after-washout.md](branch-after-washout.md) | A branch changed a level that a hold had washed out |
| [branch-drops-past-pretreatment.md](branch-drops-past-pretreatment.md) | A branch dropped a pretreatment that was over |
| [branch-misses-first-infusion.md](branch-misses-first-infusion.md) | An arm lacked an infusion that began at step 0 |
| [branch-misses-injection.md](branch-misses-injection.md) | An arm that was branched after its injection was its own control |
| [branch-misses-short-dose.md](branch-misses-short-dose.md) | A branch lengthened infusions that were over |
| [branch-of-old-archive-misses-dose.md](branch-of-old-archive-misses-dose.md) | A branch of an old archive was not checked for missed doses |
| [branch-widens-past-pulse.md](branch-widens-past-pulse.md) | A branch widened the vessel of a pulse that was over |
| [capital-axes-are-transposed.md](capital-axes-are-transposed.md) | An image with the dimensions Z, Y and X was transposed |
| [cell-drawn-at-size-of-nucleus.md](cell-drawn-at-size-of-nucleus.md) | A cell was drawn at the size of its nucleus |
| [cells-that-eat-each-other-vanish.md](cells-that-eat-each-other-vanish.md) | Cells that ate each other vanished |
| [check-vouched-without-a-plain-build.md](check-vouched-without-a-plain-build.md) | check vouched for a plug-in by itself |
| [checkpoints-leave-superseded-rows.md](checkpoints-leave-superseded-rows.md) | Unannounced checkpoints left superseded rows |
| [cluster-only-archives-are-open-to-others.md](cluster-only-archives-are-open-to-others.md) | The archives of `halo job --cluster-only` were open to other users |
| [cluster-only-deletes-a-run-submitted-at-the-end.md](cluster-only-deletes-a-run-submitted-at-the-end.md) | A run submitted while a job ended was deleted |
| [cluster-only-deletes-an-ended-runs-archive.md](cluster-only-deletes-an-ended-runs-archive.md) | The archive of a run's result was deleted after a resume |
| [cluster-only-json-is-no-json.md](cluster-only-json-is-no-json.md) | `job --cluster-only --json` printed a sentence |
| [cluster-only-misses-a-result.md](cluster-only-misses-a-result.md) | Runs were forgotten before their job had archived them |
| [coarse-grid-lands-in-a-corner.md](coarse-grid-lands-in-a-corner.md) | An exported grid landed in a corner of a finer one |
| [complex-arithmetic-differs-from-reference.md](complex-arithmetic-differs-from-reference.md) | std::complex differed from the reference |
| [connectome-rewired-by-sort.md](connectome-rewired-by-sort.md) | Sorted neurons were joined wrongly |
| [continuation-drops-parameters.md](continuation-drops-parameters.md) | An imported run went on with the model's defaults |
| [control-arm-is-refused.md](control-arm-is-refused.md) | A control arm was refused after a change of a grid |
| [copy-over-backup-gives-old-run.md](copy-over-backup-gives-old-run.md) | A run copied over its trial was read as the trial |
| [csv-gz-is-plain-text.md](csv-gz-is-plain-text.md) | `--out cells.csv.gz` wrote plain text |
| [dataarrays-are-paired-by-place.md](dataarrays-are-paired-by-place.md) | A dict of DataArrays was paired by place |
| [dead-agents-id-comes-again.md](dead-agents-id-comes-again.md) | A newborn had a dead agent's id |
| [diff-of-branches-is-empty.md](diff-of-branches-is-empty.md) | `diff` called two different branches equal |
| [durable-step-deleted-for-one-in-memory.md](durable-step-deleted-for-one-in-memory.md) | A durable step was deleted for one in memory |
| [durable-step-left-in-memory.md](durable-step-left-in-memory.md) | A durable step was left in memory |
| [edited-branch-drops-past-dose.md](edited-branch-drops-past-dose.md) | An edited source dropped a dose that was over |
| [edited-hdf5-keeps-stray-messages.md](edited-hdf5-keeps-stray-messages.md) | An edited HDF5 export was refused for its messages |
| [empty-choice-gives-everything.md](empty-choice-gives-everything.md) | An empty list chose everything |
| [empty-table-row-is-dropped.md](empty-table-row-is-dropped.md) | A table's empty row was dropped |
| [export-deletes-copy-of-grid.md](export-deletes-copy-of-grid.md) | An export deleted a user's copy of a grid |
| [export-destroys-edited-vtk-grid.md](export-destroys-edited-vtk-grid.md) | Edited grids and trees were replaced |
| [export-destroys-the-archive-it-reads.md](export-destroys-the-archive-it-reads.md) | An export replaced its archive's record |
| [export-empties-users-file.md](export-empties-users-file.md) | An export emptied a user's `cells.messages.csv` |
| [export-of-0-1-cannot-be-replaced.md](export-of-0-1-cannot-be-replaced.md) | An export of the first releases could not be replaced |
| [export-of-latest-fails-when-the-link-moves.md](export-of-latest-fails-when-the-link-moves.md) | An export of `latest` failed when the link moved |
| [export-overwrites-files-beside-it.md](export-overwrites-files-beside-it.md) | An export replaced files beside it that no export wrote |
| [failed-joiner-costs-earlier-steps.md](failed-joiner-costs-earlier-steps.md) | A joiner that failed cost the steps before it came |
| [failures-to-load-outlive-a-replaced-model.md](failures-to-load-outlive-a-replaced-model.md) | Failures to load a model outlive its replacement |
| [field-called-step-is-left-out.md](field-called-step-is-left-out.md) | `--fields step` left that field out of frames |
| [file-size-limit-kills-commands.md](file-size-limit-kills-commands.md) | `ulimit -f` killed commands |
| [flat-world-origin-advice.md](flat-world-origin-advice.md) | `--origin` moved agents out of a flat world |
| [flipped-known-file-blocks-all-clients.md](flipped-known-file-blocks-all-clients.md) | One bit in one `known.toml` blocked all clients |
| [flipped-stamp-stops-node.md](flipped-stamp-stops-node.md) | One bit in a stamp kept a node from starting |
| [float32-table-changes-values.md](float32-table-changes-values.md) | A table of float32 reached the model with other values |
| [float32-whole-numbers-lose-digits.md](float32-whole-numbers-lose-digits.md) | Whole numbers in float32 lost digits with no word |
| [forecast-fails-run-that-fits.md](forecast-fails-run-that-fits.md) | A forecast failed a run that fitted |
| [forget-deletes-run-of-absent-machine.md](forget-deletes-run-of-absent-machine.md) | Following the log could delete a confirmed run |
| [forget-deletes-step-under-archive.md](forget-deletes-step-under-archive.md) | `forget` deleted a step under `archive` |
| [forget-on-full-disks-silences-cluster.md](forget-on-full-disks-silences-cluster.md) | `forget` on full disks silenced the cluster |
| [frames-row-numbers-rewire-links.md](frames-row-numbers-rewire-links.md) | A sorted frame's links led to other agents |
| [front-ignites-everywhere.md](front-ignites-everywhere.md) | A front broke out everywhere at once |
| [full-disks-beside-memory-roll-back-for-ever.md](full-disks-beside-memory-roll-back-for-ever.md) | Full disks beside memory rolled a run back for ever |
| [gives-up-after-a-fallback.md](gives-up-after-a-fallback.md) | A job gave up for the failures of a run that it had replaced |
| [going-run-cannot-be-drawn-or-branched.md](going-run-cannot-be-drawn-or-branched.md) | A run that went on could not be drawn or branched |
| [greek-enum-name-is-refused.md](greek-enum-name-is-refused.md) | A name beyond ASCII was refused in a first state |
| [grid-shows-a-checkerboard.md](grid-shows-a-checkerboard.md) | A grid showed a checkerboard |
| [gzip-members-are-dropped.md](gzip-members-are-dropped.md) | Rows after a damaged gzip member were dropped |
| [gzipped-messages-of-another-step.md](gzipped-messages-of-another-step.md) | An import delivered another step's messages |
| [hdf5-enum-names-are-ignored.md](hdf5-enum-names-are-ignored.md) | An HDF5 enum was read by its codes |
| [hdf5-in-one-chunk-is-slow.md](hdf5-in-one-chunk-is-slow.md) | A grid in one chunk was inflated for each plane |
| [hdf5-with-user-block.md](hdf5-with-user-block.md) | HDF5 with a user block was taken for text |
| [hung-archive-is-not-repeated.md](hung-archive-is-not-repeated.md) | An archive that hung was never begun again |
| [hung-disk-rolls-large-run-back-twice.md](hung-disk-rolls-large-run-back-twice.md) | A hung disk rolled a large run back twice |
| [image-with-nan-differs-by-type.md](image-with-nan-differs-by-type.md) | An image with NaN depended on its array's type |
| [import-of-long-readings-stalls.md](import-of-long-readings-stalls.md) | Importing long readings took minutes |
| [import-relabels-enum-of-message.md](import-relabels-enum-of-message.md) | An import gave a message's enum other meanings |
| [import-relabels-enum.md](import-relabels-enum.md) | An import gave an extended enum other meanings |
| [index-called-ID-is-dropped.md](index-called-ID-is-dropped.md) | An index called ID was dropped |
| [integrate-fails-at-a-late-switch.md](integrate-fails-at-a-late-switch.md) | `integrate` failed at a late switch |
| [integrate-fails-on-stiff-hill.md](integrate-fails-on-stiff-hill.md) | `integrate` failed on a fast decay and a power |
| [integrate-fails-when-time-is-large.md](integrate-fails-when-time-is-large.md) | `integrate` failed when its clock was large |
| [integrate-leaps-past-zero.md](integrate-leaps-past-zero.md) | `integrate` leapt past 0 |
| [integrate-misses-a-pulse.md](integrate-misses-a-pulse.md) | `integrate` missed a pulse |
| [integrate-passes-two-poles.md](integrate-passes-two-poles.md) | `integrate` passed two poles |
| [interrupted-archive-blocks-repeat.md](interrupted-archive-blocks-repeat.md) | An interrupted `halo archive` could not be repeated |
| [interrupted-sweep-hangs.md](interrupted-sweep-hangs.md) | An interrupted sweep waited for its runs |
| [job-deletes-another-runs-only-archive.md](job-deletes-another-runs-only-archive.md) | A job deleted another run's only archive |
| [job-deletes-users-files-in-archive.md](job-deletes-users-files-in-archive.md) | A job deleted a user's files with a periodic archive |
| [job-folder-follows-the-umask.md](job-folder-follows-the-umask.md) | Other users could swap a job's key |
| [joined-parts-cannot-go-on.md](joined-parts-cannot-go-on.md) | Joined parts with only agents could not go on |
| [joiner-costs-earlier-steps-without-save-every.md](joiner-costs-earlier-steps-without-save-every.md) | A run with default saves stored nothing before a join |
| [kept-archive-lacks-rows-after-a-read-error.md](kept-archive-lacks-rows-after-a-read-error.md) | A passing read error cost a kept step's archive its earlier rows |
| [kept-last-save-is-not-recomputed.md](kept-last-save-is-not-recomputed.md) | An active run's lost last save was not recomputed |
| [kept-step-shares-pair-with-next.md](kept-step-shares-pair-with-next.md) | A kept step shared a pair of machines with the next save |
| [kept-steps-lack-first-state.md](kept-steps-lack-first-state.md) | A branch's first state was not among its kept steps |
| [kept-steps-of-a-lost-run.md](kept-steps-of-a-lost-run.md) | A job asked its new run for the lost run's kept steps |
| [kinds-are-numbered-alphabetically.md](kinds-are-numbered-alphabetically.md) | Kinds were numbered in alphabetical order |
| [lanes-call-once-gets-seed-zero.md](lanes-call-once-gets-seed-zero.md) | A table on lanes got the seed 0 |
| [lanes-cannot-catch-a-bad-deposit.md](lanes-cannot-catch-a-bad-deposit.md) | A rule on lanes could not catch a bad deposit |
| [lanes-long-links-never-break.md](lanes-long-links-never-break.md) | Very long links never broke on lanes |
| [lanes-many-draws-never-start.md](lanes-many-draws-never-start.md) | A rule with 1,000 draws never started |
| [lanes-plain-variable-passed-a-sample.md](lanes-plain-variable-passed-a-sample.md) | A plain variable under a mask could pass |
| [lanes-shared-write-is-let-through.md](lanes-shared-write-is-let-through.md) | A write on lanes was let through |
| [lanes-static-constant-refused.md](lanes-static-constant-refused.md) | A static constant on lanes was refused |
| [lanes-static-from-seed.md](lanes-static-from-seed.md) | A static on lanes got the seed 0 |
| [lanes-sum-has-no-integer.md](lanes-sum-has-no-integer.md) | A sum on lanes had no integer() |
| [lanes-traced-with-readings-zero.md](lanes-traced-with-readings-zero.md) | A trace divided by a reading of 0 |
| [large-model-starves-heartbeats.md](large-model-starves-heartbeats.md) | A large model starved the heartbeats |
| [large-radius-lets-long-moves-through.md](large-radius-lets-long-moves-through.md) | A huge radius let long moves through |
| [large-radius-with-grid-crashes.md](large-radius-with-grid-crashes.md) | A huge radius crashed a grid |
| [large-somata-do-not-push.md](large-somata-do-not-push.md) | Large cell bodies did not push |
| [last-step-is-not-told.md](last-step-is-not-told.md) | A job did not tell of the step that it saved at its end |
| [late-dendrites-get-no-synapses.md](late-dendrites-get-no-synapses.md) | Late dendrites got no synapses |
| [later-crash-costs-kept-step.md](later-crash-costs-kept-step.md) | A crash in a later step cost a kept step |
| [later-damage-blocks-earlier-archive.md](later-damage-blocks-earlier-archive.md) | Damage to a later part of the history blocked an earlier step's archive |
| [later-job-changes-the-recording.md](later-job-changes-the-recording.md) | A later job could begin a recording |
| [lineage-of-a-kind-wrong-founders.md](lineage-of-a-kind-wrong-founders.md) | The lineage of one kind had wrong founders |
| [local-in-a-switch-is-not-zero.md](local-in-a-switch-is-not-zero.md) | A local in a switch was not zero |
| [lock-removed-drops-earlier-rows.md](lock-removed-drops-earlier-rows.md) | A job that lost its folder archived without the earlier rows |
| [long-row-is-shifted.md](long-row-is-shifted.md) | A row with a value too many was shifted |
| [lost-kept-step-ends-all-archives.md](lost-kept-step-ends-all-archives.md) | One lost kept step ended all archives |
| [memory-node-blocks-drain-of-third-disk.md](memory-node-blocks-drain-of-third-disk.md) | A node on tmpfs blocked the drain of a third disk |
| [message-defaults-are-zero.md](message-defaults-are-zero.md) | A message's missing field was 0, and not its default |
| [message-is-not-matched-by-name.md](message-is-not-matched-by-name.md) | A message's own name was refused |
| [message-link-leads-nowhere.md](message-link-leads-nowhere.md) | A message's link to no agent was accepted |
| [meters-misreport-strong-sinks.md](meters-misreport-strong-sinks.md) | Meters misreported strong sinks |
| [moved-archive-ends-all-archives.md](moved-archive-ends-all-archives.md) | Moving an archive away ended all archives of a job that records |
| [nan-beside-none-becomes-default.md](nan-beside-none-becomes-default.md) | NaN beside None became the default |
| [necrosis-thresholds-invert.md](necrosis-thresholds-invert.md) | Oxygen's thresholds could invert |
| [negative-substance-is-imported.md](negative-substance-is-imported.md) | A negative concentration was imported |
| [network-depends-on-its-voxels.md](network-depends-on-its-voxels.md) | `network` depended on its voxels |
| [neurite-setup-shrinks-the-radius.md](neurite-setup-shrinks-the-radius.md) | The neurites' setup shrank the radius |
| [neurites-in-a-dish-grow-slowly.md](neurites-in-a-dish-grow-slowly.md) | Neurites in a dish grew slowly |
| [no-fallback-after-the-last-step.md](no-fallback-after-the-last-step.md) | A job did not fall back once its run was done |
| [no-steps-no-observables.md](no-steps-no-observables.md) | A run with no step lacked its observables' columns |
| [nodes-option-counts-drained-node.md](nodes-option-counts-drained-node.md) | `--nodes` counted a drained node |
| [none-and-nan-refused-in-whole-numbers.md](none-and-nan-refused-in-whole-numbers.md) | NaN beside None was refused in links and whole numbers |
| [old-chain-lacks-past-silently.md](old-chain-lacks-past-silently.md) | A series of observables silently began late |
| [one-failure-of-squeue-hides-a-short-limit.md](one-failure-of-squeue-hides-a-short-limit.md) | One failure of squeue hid a short time limit |
| [one-folder-counts-as-two-machines.md](one-folder-counts-as-two-machines.md) | A job's one folder counted as two machines |
| [one-name-lets-renumbered-enum-through.md](one-name-lets-renumbered-enum-through.md) | One name turned the check of enums off |
| [one-table-column-fills-two.md](one-table-column-fills-two.md) | One column of a table filled two |
| [open-export-mixes-steps.md](open-export-mixes-steps.md) | An opened export gave columns of two steps |
| [overloaded-populate-is-ignored.md](overloaded-populate-is-ignored.md) | An overloaded populate was ignored |
| [overwrite-deletes-files-of-no-run.md](overwrite-deletes-files-of-no-run.md) | `--overwrite` took a user's `run.json` for a run |
| [page-calls-finished-archive-stopped.md](page-calls-finished-archive-stopped.md) | The page called a finished run's archive stopped |
| [page-calls-sampled-film-all.md](page-calls-sampled-film-all.md) | The page called a sampled film all agents |
| [page-share-wrong-for-large-neuron.md](page-share-wrong-for-large-neuron.md) | The caption's share was arbitrary for a large neuron |
| [pandas-recipe-loses-negative-zero.md](pandas-recipe-loses-negative-zero.md) | A negative zero did not come through pandas |
| [physicell-studio-cells.md](physicell-studio-cells.md) | PhysiCell Studio's cells were refused |
| [picture-ignores-second-film.md](picture-ignores-second-film.md) | `picture` looked only in the first film |
| [pivoted-table-gains-a-row.md](pivoted-table-gains-a-row.md) | A second level of columns became a row |
| [pmr-vector-is-not-frozen.md](pmr-vector-is-not-frozen.md) | A std::pmr::vector was not frozen |
| [point-on-the-far-wall-is-in-no-plot.md](point-on-the-far-wall-is-in-no-plot.md) | A point on a far wall had no plot |
| [python-ends-and-run-is-not-saved.md](python-ends-and-run-is-not-saved.md) | A run was not saved when Python was killed |
| [reader-runs-out-of-descriptors.md](reader-runs-out-of-descriptors.md) | A reader ran out of descriptors |
| [reading-mixes-in-an-impermeable-wall.md](reading-mixes-in-an-impermeable-wall.md) | Readings mixed in an impermeable wall |
| [reading-on-a-wall-is-negative.md](reading-on-a-wall-is-negative.md) | A reading on a wall was negative |
| [realloc-is-not-zero.md](realloc-is-not-zero.md) | realloc gave old bytes |
| [recode-column-with-colon.md](recode-column-with-colon.md) | `--recode` could not name a column with a colon |
| [recode-misses-numbers.md](recode-misses-numbers.md) | `--recode` missed 1.0 for 1 |
| [record-to-is-open-to-others.md](record-to-is-open-to-others.md) | The reference's recording was open to other users |
| [recover-skips-node-after-sigterm.md](recover-skips-node-after-sigterm.md) | `recover` skipped a node that had once got SIGTERM |
| [reference-of-branch-has-wrong-times.md](reference-of-branch-has-wrong-times.md) | The reference gave a branch's frames wrong times |
| [reference-recording-has-no-agents.md](reference-recording-has-no-agents.md) | The reference's recording had a saved step with no agents |
| [refused-job-deletes-only-sound-archive.md](refused-job-deletes-only-sound-archive.md) | A job deleted the only sound archive, and was then refused |
| [regrown-axons-make-no-synapses.md](regrown-axons-make-no-synapses.md) | Regrown axons made no synapses |
| [released-export-drops-parameters.md](released-export-drops-parameters.md) | An HDF5 export of 0.2.0 went on with the model's defaults |
| [removed-latest-drops-earlier-rows.md](removed-latest-drops-earlier-rows.md) | Removing `latest` during a job dropped the earlier rows |
| [repeated-hold-loses-doses.md](repeated-hold-loses-doses.md) | A repeated hold lost doses |
| [rescue-drops-earlier-rows.md](rescue-drops-earlier-rows.md) | A rescued archive lacked the rows of earlier jobs |
| [rescue-leaves-out-kept-steps.md](rescue-leaves-out-kept-steps.md) | The commands of RESCUE.txt fetched only the last step |
| [rescue-of-old-job-drops-earlier-rows.md](rescue-of-old-job-drops-earlier-rows.md) | The rescue of a job of 0.2.0 dropped the earlier jobs' rows |
| [resume-hides-hopeless-loss.md](resume-hides-hopeless-loss.md) | `resume` said "Done" over a step that was lost for good |
| [resume-mends-no-damage.md](resume-mends-no-damage.md) | `resume` mended no damage |
| [resume-on-fewer-nodes-deletes-users-files.md](resume-on-fewer-nodes-deletes-users-files.md) | Resuming on fewer nodes deleted a user's files |
| [retraction-is-too-slow.md](retraction-is-too-slow.md) | Retraction was too slow |
| [reuse-does-not-restore-first-state.md](reuse-does-not-restore-first-state.md) | `--reuse` did not restore a lost first state |
| [row-numbers-of-r.md](row-numbers-of-r.md) | R's row numbers were refused |
| [rows-announced-with-one-copy.md](rows-announced-with-one-copy.md) | A step was announced while its rows had one copy |
| [rows-deleted-under-reader.md](rows-deleted-under-reader.md) | Recorded rows were deleted under a reader |
| [rows-keep-going-to-nearly-full-disk.md](rows-keep-going-to-nearly-full-disk.md) | Recorded rows kept going to a nearly full disk |
| [rows-of-misreads-swc-links.md](rows-of-misreads-swc-links.md) | `rows_of` took two plain ids for one |
| [rows-that-fill-the-disks-never-end-the-run.md](rows-that-fill-the-disks-never-end-the-run.md) | Rows that filled the disks never ended the run |
| [run-fails-while-node-is-off-after-sigterm.md](run-fails-while-node-is-off-after-sigterm.md) | A clean shutdown of one machine failed a run |
| [run-waits-although-room-is-back.md](run-waits-although-room-is-back.md) | A run waited although its room was back |
| [run-whose-etcd-cannot-start-never-ends.md](run-whose-etcd-cannot-start-never-ends.md) | A local run whose etcd could not start ignored its signal |
| [saved-event-calls-mixed-storage-shared.md](saved-event-calls-mixed-storage-shared.md) | `saved` called mixed storage shared |
| [saved-event-counts-memory-as-disk.md](saved-event-counts-memory-as-disk.md) | `saved` counted memory as a disk |
| [savetxt-header.md](savetxt-header.md) | The header of `numpy.savetxt` was refused |
| [scratch-in-memory-on-other-machines.md](scratch-in-memory-on-other-machines.md) | A job looked at only its first machine's scratch folder |
| [second-every-drops-the-first.md](second-every-drops-the-first.md) | A second every dropped the first |
| [second-job-overflows-planned-disks.md](second-job-overflows-planned-disks.md) | The second job of a chain overflowed the disks that `halo plan` gave |
| [short-row-with-crlf.md](short-row-with-crlf.md) | A short row was accepted with CR LF |
| [short-rows-shift-columns.md](short-rows-shift-columns.md) | A name too many shifted a table's columns |
| [short-segments-double-the-reach.md](short-segments-double-the-reach.md) | Short segments doubled the reach |
| [shutdown-of-all-nodes-saves-nothing.md](shutdown-of-all-nodes-saves-nothing.md) | SIGTERM to all nodes saved nothing |
| [sigterm-beside-old-run-repeats-steps.md](sigterm-beside-old-run-repeats-steps.md) | SIGTERM beside an old run repeated steps |
| [sigterm-of-disk-node-waits-whole-grace.md](sigterm-of-disk-node-waits-whole-grace.md) | A node with a disk sits out its grace period among nodes with tmpfs |
| [sigterm-on-full-cluster-repeats-steps.md](sigterm-on-full-cluster-repeats-steps.md) | SIGTERM on a full cluster repeated steps |
| [silent-loss-drops-unannounced-checkpoint.md](silent-loss-drops-unannounced-checkpoint.md) | A silent loss dropped the unannounced checkpoint |
| [skip-lines-misses-grids.md](skip-lines-misses-grids.md) | `--skip-lines` did not reach the grids |
| [slide-sticks-to-the-floor.md](slide-sticks-to-the-floor.md) | An agent stuck to an image's floor |
| [slow-disk-holds-up-large-run.md](slow-disk-holds-up-large-run.md) | A slow disk held up every save of a large run |
| [slow-last-archive-is-thrown-away.md](slow-last-archive-is-thrown-away.md) | A slow last archive was thrown away |
| [slow-squeue-costs-the-last-archive.md](slow-squeue-costs-the-last-archive.md) | A slow squeue cost a job its last archive |
| [solver-rescales-distant-tissue.md](solver-rescales-distant-tissue.md) | Sinks drained tissue that they could not reach |
| [sonata-cuts-sparse-column-to-bytes.md](sonata-cuts-sparse-column-to-bytes.md) | SONATA had a sparse column as bytes |
| [sonata-fails-on-missing-text.md](sonata-fails-on-missing-text.md) | `to_sonata` failed on missing text with pandas 3 |
| [sonata-writes-numbers-as-text.md](sonata-writes-numbers-as-text.md) | SONATA had weights as text |
| [sound-static-fails-for-a-name.md](sound-static-fails-for-a-name.md) | A sound static failed for a name |
| [sound-switch-does-not-compile.md](sound-switch-does-not-compile.md) | A sound switch did not compile |
| [specialisation-with-comparison-does-not-compile.md](specialisation-with-comparison-does-not-compile.md) | A specialisation with a comparison did not compile |
| [spheroid-seeds-immune-cells-in-the-tumour.md](spheroid-seeds-immune-cells-in-the-tumour.md) | `spheroid` seeded immune cells in the tumour |
| [split-job-deletes-confirmed-steps.md](split-job-deletes-confirmed-steps.md) | A job deleted steps that the other side of a partition had saved |
| [split-part-has-time-zero.md](split-part-has-time-zero.md) | Each part of a split export had the time 0 |
| [squeue-variables-hide-the-time-limit.md](squeue-variables-hide-the-time-limit.md) | The user's SQUEUE_ variables hid the time limit |
| [statement-in-a-switch-is-run-before-it.md](statement-in-a-switch-is-run-before-it.md) | A statement in a switch was run before it |
| [static-after-structured-binding-does-not-compile.md](static-after-structured-binding-does-not-compile.md) | A static after a structured binding did not compile |
| [static-from-a-terms-capture-fails.md](static-from-a-terms-capture-fails.md) | A static from a term's capture failed |
| [static-from-pointer-to-members-fails.md](static-from-pointer-to-members-fails.md) | A sound static failed for a pointer |
| [static-in-function-returning-enum.md](static-in-function-returning-enum.md) | Statics were unchecked in a function that returns an enum |
| [static-initialiser-fills-empty-global.md](static-initialiser-fills-empty-global.md) | A static's initialiser could append to an empty vector |
| [static-initialiser-may-write-shared-memory.md](static-initialiser-may-write-shared-memory.md) | A static's initialiser could change anything |
| [static-through-constant-owner.md](static-through-constant-owner.md) | A static kept draws that were made through a const unique_ptr |
| [static-through-pointer-to-constant.md](static-through-pointer-to-constant.md) | A static kept its first caller's choice through a pointer |
| [stdout-export-truncates-file.md](stdout-export-truncates-file.md) | `--out /dev/stdout >> FILE` emptied the file |
| [steady-substance-with-a-reaction-is-not-steady.md](steady-substance-with-a-reaction-is-not-steady.md) | A steady substance with a reaction was not steady |
| [stiff-links-never-rest.md](stiff-links-never-rest.md) | Stiff links never rested |
| [stop-drops-unannounced-checkpoint.md](stop-drops-unannounced-checkpoint.md) | A fault turned `stop` into `stop --now` |
| [stop-gives-steps-up-when-coordinator-dies.md](stop-gives-steps-up-when-coordinator-dies.md) | `stop` gave steps up if the coordinator died in its first second |
| [stop-loses-steps-after-disk-was-full.md](stop-loses-steps-after-disk-was-full.md) | A stop lost all steps long after a disk had been full |
| [swc-indented-comment.md](swc-indented-comment.md) | An indented comment in SWC was refused |
| [swc-large-soma-fails-obscurely.md](swc-large-soma-fails-obscurely.md) | An imported large cell body failed obscurely |
| [swc-root-is-not-the-soma.md](swc-root-is-not-the-soma.md) | A dendrite's tip became the cell body |
| [swc-with-na-in-extra-column.md](swc-with-na-in-extra-column.md) | NA in an unused column of SWC was refused |
| [sweep-merges-observables.md](sweep-merges-observables.md) | A sweep took two observables for a histogram |
| [sweep-rereads-first-state-file.md](sweep-rereads-first-state-file.md) | A sweep's runs began with different files |
| [sweep-rounds-64-bit-seeds.md](sweep-rounds-64-bit-seeds.md) | A sweep labelled its runs with rounded seeds |
| [sweep-truncates-seeds.md](sweep-truncates-seeds.md) | A sweep cut its seeds to whole numbers |
| [sweep-with-tuple-labels-loses-results.md](sweep-with-tuple-labels-loses-results.md) | Tuples as labels lost a sweep's results |
| [table-export-leaves-other-steps-files.md](table-export-leaves-other-steps-files.md) | An export of a frame lay among another step's files |
| [table-export-through-link-mixes-steps.md](table-export-through-link-mixes-steps.md) | Frames exported through a link lay beside another step's grid |
| [table-name-taken-for-number.md](table-name-taken-for-number.md) | A name such as 9E10 was refused in a table |
| [table-rounds-64-bit-fields.md](table-rounds-64-bit-fields.md) | `table` rounded 64-bit fields |
| [term-range-of-zero-is-the-radius.md](term-range-of-zero-is-the-radius.md) | A range of 0 was the radius |
| [term-with-mutable-member-is-let-through.md](term-with-mutable-member-is-let-through.md) | A term could change itself |
| [term-with-shared-ptr-fails.md](term-with-shared-ptr-fails.md) | A term with a shared_ptr failed |
| [text-coordinates-scramble-image.md](text-coordinates-scramble-image.md) | An image's columns were sorted as text |
| [thread-limit-aborts-commands.md](thread-limit-aborts-commands.md) | A thread that could not start aborted the command |
| [tiny-number-is-refused.md](tiny-number-is-refused.md) | 1e-50 was refused for a float |
| [tiny-pair-range-loses-pairs.md](tiny-pair-range-loses-pairs.md) | A tiny range lost pairs |
| [trailing-comma-shifts-columns.md](trailing-comma-shifts-columns.md) | A separator at the end shifted every column |
| [two-draws-differ-by-compiler.md](two-draws-differ-by-compiler.md) | Two draws in one expression differed by compiler |
| [clang-crashes-on-a-coroutine.md](clang-crashes-on-a-coroutine.md) | clang++ crashed on a model's coroutine |
| [order-of-operands-had-gaps.md](order-of-operands-had-gaps.md) | Draws in a declaration or a coroutine still came from the right |
| [compound-assignment-in-an-initialiser.md](compound-assignment-in-an-initialiser.md) | `+=` in an initialiser read its right side last |
| [draws-in-a-statement-that-suspends.md](draws-in-a-statement-that-suspends.md) | Draws in a statement that suspends came from the right |
| [assignment-begins-on-the-left.md](assignment-begins-on-the-left.md) | Two kinds of assignment began on the left |
| [folded-initialisers-hide-their-order.md](folded-initialisers-hide-their-order.md) | Folded initialisers still hid the order of their draws |
| [library-keeps-flags-that-halo-does-not-override.md](library-keeps-flags-that-halo-does-not-override.md) | A library kept the flags that halo does not override |
| [draws-in-a-library-differ-by-compiler.md](draws-in-a-library-differ-by-compiler.md) | Draws in a project's library differed by compiler |
| [precompiled-header-does-not-compile.md](precompiled-header-does-not-compile.md) | A model with precompiled headers was refused |
| [computed-default-is-refused.md](computed-default-is-refused.md) | A field's default that is worked out was refused |
| [default-member-value-is-evaluated-twice.md](default-member-value-is-evaluated-twice.md) | A member's default value was evaluated twice |
| [static-lambda-keeps-a-local.md](static-lambda-keeps-a-local.md) | Following plain numbers let a static keep their address |
| [library-loses-its-parallel-region.md](library-loses-its-parallel-region.md) | A linked library lost its parallel regions |
| [another-gcc-was-refused.md](another-gcc-was-refused.md) | A g++ without its headers for plug-ins was refused |
| [static-that-halo-does-not-compile.md](static-that-halo-does-not-compile.md) | A library's static kept its first caller's value |
| [library-loosens-the-reference.md](library-loosens-the-reference.md) | A linked library loosened the reference's arithmetic |
| [clang-member-pointer-keeps-old-bytes.md](clang-member-pointer-keeps-old-bytes.md) | With clang++, a class with a pointer to a member kept old bytes |
| [static-from-a-head-or-a-number-fails.md](static-from-a-head-or-a-number-fails.md) | A static from a constant in an `if`, or from a plain number, was refused |
| [pair-of-numbers-taken-for-a-decimal.md](pair-of-numbers-taken-for-a-decimal.md) | `0,10,` in an included array was refused |
| [regex-takes-minutes-to-compile.md](regex-takes-minutes-to-compile.md) | A rule with `std::regex` took minutes to compile |
| [sleeping-setup-holds-the-run.md](sleeping-setup-holds-the-run.md) | A `setup` that slept held the run for ten timeouts |
| [instructions-and-mappings-passed-unseen.md](instructions-and-mappings-passed-unseen.md) | `rdtsc`, inline assembly and `mprotect` passed unseen |
| [two-machines-stand-still.md](two-machines-stand-still.md) | A job on two machines idled after the loss of one |
| [unique-ptr-to-array-does-not-compile.md](unique-ptr-to-array-does-not-compile.md) | A unique_ptr to an array did not compile |
| [unit-goes-to-ledger-column.md](unit-goes-to-ledger-column.md) | An observable's unit went to the ledger's column |
| [unreadable-disk-keeps-rolling-large-run-back.md](unreadable-disk-keeps-rolling-large-run-back.md) | A disk that failed its reads rolled a large run back at every save |
| [unset-member-named-like-a-function.md](unset-member-named-like-a-function.md) | A member named like a function stayed unset |
| [unset-member-with-base-under-an-alias.md](unset-member-with-base-under-an-alias.md) | Members stayed unset beside a base under an alias |
| [unset-member-with-comparison-in-its-type.md](unset-member-with-comparison-in-its-type.md) | A member with a comparison in its type stayed unset |
| [unset-member-with-constructor-defaulted-outside.md](unset-member-with-constructor-defaulted-outside.md) | A constructor defaulted outside left members unset |
| [unset-member-with-inherited-constructor.md](unset-member-with-inherited-constructor.md) | An inherited constructor left members unset |
| [unstable-reaction-passes.md](unstable-reaction-passes.md) | An unstable reaction passed |
| [upgraded-chain-overlooks-sound-rows.md](upgraded-chain-overlooks-sound-rows.md) | An upgraded chain overlooked sound rows |
| [vectors-in-columns-are-scrambled.md](vectors-in-columns-are-scrambled.md) | Vectors that stood in columns were scrambled |
| [verify-counts-two-copies-on-one-machine.md](verify-counts-two-copies-on-one-machine.md) | `verify` counted two copies on one machine |
| [vtk-gives-other-kinds-a-zero.md](vtk-gives-other-kinds-a-zero.md) | VTKHDF showed one kind's field as 0 |
| [waits-for-ever-for-lost-history.md](waits-for-ever-for-lost-history.md) | A job waited for ever for a lost history |
| [watchers-fail-sound-run.md](watchers-fail-sound-run.md) | Watchers got a sound run failed |
| [watchers-take-coordinator-past-memory-limit.md](watchers-take-coordinator-past-memory-limit.md) | Watchers took the coordinator past its memory limit |
| [world-captured-in-setup-dangles.md](world-captured-in-setup-dangles.md) | A lambda read a World that had ended |
| [archive-cannot-be-watched.md](archive-cannot-be-watched.md) | Archive cannot be watched |
| [arm-of-grown-colony-is-refused.md](arm-of-grown-colony-is-refused.md) | The arm of a growing colony was refused |
| [branch-cannot-drop-parameter.md](branch-cannot-drop-parameter.md) | A branch could not drop a parameter |
| [branch-misses-dose-of-a-rule.md](branch-misses-dose-of-a-rule.md) | A branch missed a dose that a rule gave |
| [branch-of-old-archive-misses-dose-of-a-rule.md](branch-of-old-archive-misses-dose-of-a-rule.md) | A branch of an old archive missed a rule's dose |
| [branch-relabels-enum.md](branch-relabels-enum.md) | A branch gave an enum's values other meanings |
| [branch-reuses-other-past.md](branch-reuses-other-past.md) | A branch was answered with another origin's |
| [branchs-seed-passes-once-the-origin-is-gone.md](branchs-seed-passes-once-the-origin-is-gone.md) | A job went on with a branch's seed |
| [c-source-with-werror-does-not-compile.md](c-source-with-werror-does-not-compile.md) | A C file with `-Werror` did not compile |
| [catch-hides-the-check-of-a-static.md](catch-hides-the-check-of-a-static.md) | A `catch` hid the check of a static |
| [cell-clocks-drift.md](cell-clocks-drift.md) | A cell's clocks drifted with short steps |
| [cells-on-one-point-never-part.md](cells-on-one-point-never-part.md) | Cells on one point never parted |
| [changed-continuation-drops-parameters.md](changed-continuation-drops-parameters.md) | Changed continuation drops parameters |
| [clang-leaves-small-class-unset.md](clang-leaves-small-class-unset.md) | With clang++, a tiny class stayed unset in used room |
| [clang-leaves-unreached-local-unset.md](clang-leaves-unreached-local-unset.md) | With clang++, a local that nothing reaches was not zero |
| [closed-terminal-saves-nothing.md](closed-terminal-saves-nothing.md) | Closed terminal saves nothing |
| [cluster-branch-reuses-other-past.md](cluster-branch-reuses-other-past.md) | A cluster answered a branch with another origin's |
| [constructor-loses-what-its-list-has-filled.md](constructor-loses-what-its-list-has-filled.md) | A constructor lost what its list had filled |
| [control-of-old-run-keeps-its-dose.md](control-of-old-run-keeps-its-dose.md) | The control arm of an old run kept its dose |
| [cylinders-rest-in-cell-bodies.md](cylinders-rest-in-cell-bodies.md) | Cylinders rested inside cell bodies |
| [damaged-id-drains-a-replacement.md](damaged-id-drains-a-replacement.md) | A damaged id drained a replacement |
| [decimal-comma-in-included-data.md](decimal-comma-in-included-data.md) | A decimal comma in included data made two numbers |
| [drained-node-gets-a-seat.md](drained-node-gets-a-seat.md) | A drained node could get a voter's seat |
| [draining-node-writes-the-model.md](draining-node-writes-the-model.md) | A draining node wrote a new copy of the model |
| [durable-step-has-metadata-only-in-memory.md](durable-step-has-metadata-only-in-memory.md) | A step was called durable while only memory listed it |
| [edited-model-is-no-branch.md](edited-model-is-no-branch.md) | An edited model was taken for no branch |
| [empty-disk-outvotes-absent-voter.md](empty-disk-outvotes-absent-voter.md) | An empty disk helped to outvote an absent voter |
| [ending-job-takes-waiting-resume.md](ending-job-takes-waiting-resume.md) | Ending job takes waiting resume |
| [exit-in-a-rule-blamed-memory.md](exit-in-a-rule-blamed-memory.md) | A rule's `_exit` got advice about memory |
| [fallback-deletes-sound-confirmed-steps.md](fallback-deletes-sound-confirmed-steps.md) | A job gave up a run that the cluster was mending |
| [faults-fail-a-sound-run.md](faults-fail-a-sound-run.md) | Eleven unexplained faults with no save between them failed a sound run |
| [feedback-loop-swings-for-ever.md](feedback-loop-swings-for-ever.md) | A loop of two substances swung for ever |
| [field-in-the-index-is-dropped.md](field-in-the-index-is-dropped.md) | Field in the index is dropped |
| [flags-that-loosen-the-reference.md](flags-that-loosen-the-reference.md) | Flags could loosen the reference too |
| [float-default-locks-old-run.md](float-default-locks-old-run.md) | A float parameter locked a run of 02fc94b |
| [float32-parameter-has-two-values.md](float32-parameter-has-two-values.md) | Float32 parameter has two values |
| [forget-earlier-frees-no-full-disk.md](forget-earlier-frees-no-full-disk.md) | `--forget-earlier` freed no full disk |
| [fractions-as-labels-reorder-an-array.md](fractions-as-labels-reorder-an-array.md) | Fractions as labels reorder an array |
| [frame-of-small-step-is-a-slice.md](frame-of-small-step-is-a-slice.md) | Frame of small step is a slice |
| [from-forgets-run-under-reader.md](from-forgets-run-under-reader.md) | `--from` with `--forget-earlier` forgot a run under its reader |
| [from-goes-on-with-a-branchs-model.md](from-goes-on-with-a-branchs-model.md) | A job went on with a branch's model |
| [going-on-with-another-compiler.md](going-on-with-another-compiler.md) | Going on with another compiler only warned |
| [one-disk-confirms-steps.md](one-disk-confirms-steps.md) | One disk beside memory confirmed steps unasked |
| [status-waits-for-a-lost-disk.md](status-waits-for-a-lost-disk.md) | `status` waited for a disk that was lost in a commit |
| [surplus-copies-stay.md](surplus-copies-stay.md) | Copies that were made while a machine was away stayed |
| [verify-fails-on-shared-storage-after-a-loss.md](verify-fails-on-shared-storage-after-a-loss.md) | On shared storage, `verify` failed for some seconds after a loss |
| [two-placers-of-copies.md](two-placers-of-copies.md) | Saves and repairs ranked the places of copies apart |
| [run-gives-way-at-a-checkpoint.md](run-gives-way-at-a-checkpoint.md) | A run gave way to a replay without a save |
| [recover-waits-beside-a-drained-keeper.md](recover-waits-beside-a-drained-keeper.md) | `recover` waited for ever beside a drained keeper |
| [archive-ignores-lowered-claims.md](archive-ignores-lowered-claims.md) | An archive's history called a step safer than clients were told |
| [import-stays-stored-twice.md](import-stays-stored-twice.md) | An import that is submitted again can stay stored twice |
| [integrate-binds-more-than-there-is.md](integrate-binds-more-than-there-is.md) | `integrate` bound more than there was |
| [integrate-misses-the-end-of-stiffness.md](integrate-misses-the-end-of-stiffness.md) | `integrate` missed the end of stiffness |
| [integrate-passes-a-narrow-pole.md](integrate-passes-a-narrow-pole.md) | `integrate` passed a narrow pole |
| [integrate-passes-a-pole-of-two-variables.md](integrate-passes-a-pole-of-two-variables.md) | `integrate` passed a pole of two variables |
| [integrate-passes-narrower-poles.md](integrate-passes-narrower-poles.md) | `integrate` passed narrower poles, and dips |
| [integrate-fails-at-kinks-and-floats.md](integrate-fails-at-kinks-and-floats.md) | `integrate` failed at kinks, beside poles and on floats |
| [integrate-stops-a-voltage-at-zero.md](integrate-stops-a-voltage-at-zero.md) | `integrate` stopped a voltage at 0 |
| [integrate-seeds-a-zero.md](integrate-seeds-a-zero.md) | `integrate` moved a variable that was exactly 0 |
| [reactions-oscillate-slowly.md](reactions-oscillate-slowly.md) | Reactions oscillated falsely, and slowly |
| [steep-law-between-vessels.md](steep-law-between-vessels.md) | A steep law between vessels failed a stable run |
| [law-with-a-root-fails.md](law-with-a-root-fails.md) | A law with a power below 1 always failed |
| [short-lived-dose-yields-too-much.md](short-lived-dose-yields-too-much.md) | A short-lived dose yielded too much |
| [fading-injection-is-lost.md](fading-injection-is-lost.md) | A fading injection was lost between advances |
| [dose-that-cells-remove-yields-too-much.md](dose-that-cells-remove-yields-too-much.md) | A dose that cells or vessels removed yielded too much |
| [root-with-a-product-fails.md](root-with-a-product-fails.md) | A law with a root and a product failed |
| [integrate-fails-as-variables-die-out.md](integrate-fails-as-variables-die-out.md) | `integrate` failed as two variables died out |
| [integrate-fails-on-a-faint-balance.md](integrate-fails-on-a-faint-balance.md) | `integrate` failed on a root with a faint balance |
| [integrate-passes-a-notch.md](integrate-passes-a-notch.md) | `integrate` passed a notch |
| [hits-count-twice.md](hits-count-twice.md) | Hits counted twice |
| [slow-cones-grow-too-slowly.md](slow-cones-grow-too-slowly.md) | Slow cones grew too slowly |
| [holder-of-two-kinds-drops-the-first.md](holder-of-two-kinds-drops-the-first.md) | A holder of two kinds dropped the first |
| [holder-with-six-arms-lets-go-early.md](holder-with-six-arms-lets-go-early.md) | A holder with six arms let go early |
| [meter-of-a-perfect-source-drifts.md](meter-of-a-perfect-source-drifts.md) | The meter of a perfect source drifts |
| [meter-misreports-a-perfect-source.md](meter-misreports-a-perfect-source.md) | A meter misreported a perfect source |
| [two-kinds-of-prey.md](two-kinds-of-prey.md) | Eating and holding went wrong with two kinds |
| [fast-grown-neurite-retracts-slowly.md](fast-grown-neurite-retracts-slowly.md) | A neurite that had grown fast retracted slowly |
| [integrate-takes-a-wild-sub-step.md](integrate-takes-a-wild-sub-step.md) | `integrate` took a wild sub-step |
| [integrate-misses-a-long-pulse.md](integrate-misses-a-long-pulse.md) | With `smooth` bounds, `integrate` missed a long pulse |
| [integrate-errs-at-a-kink.md](integrate-errs-at-a-kink.md) | A kink added 1,000 tolerances to `integrate`'s error |
| [integrate-leaves-its-bound-late.md](integrate-leaves-its-bound-late.md) | `integrate` left a bound late, or never |
| [integrate-passes-a-driven-notch.md](integrate-passes-a-driven-notch.md) | A formula passed a notch under a changing drive |
| [integrate-searches-a-formula-for-too-long.md](integrate-searches-a-formula-for-too-long.md) | A formula took 150 times the calls of other rates |
| [integrate-lands-in-a-hole.md](integrate-lands-in-a-hole.md) | `integrate` put a fading signal on a 0 that Python cannot divide by |
| [integrate-gives-up-in-a-level-notch.md](integrate-gives-up-in-a-level-notch.md) | `integrate` gave up in a notch with level sides |
| [integrate-passes-a-notch-that-shows.md](integrate-passes-a-notch-that-shows.md) | `integrate` passed notches and dips that its samples showed |
| [integrate-takes-rounding-for-a-stop.md](integrate-takes-rounding-for-a-stop.md) | `integrate` took rounding at a faint balance for a stop |
| [integrate-sticks-at-a-pole.md](integrate-sticks-at-a-pole.md) | `integrate` stuck beside a pole |
| [interrupt-misses-runs-of-threads.md](interrupt-misses-runs-of-threads.md) | Interrupt misses runs of threads |
| [interrupted-split-blocks-repeat.md](interrupted-split-blocks-repeat.md) | Interrupted split blocks repeat |
| [items-of-an-array-are-taken-by-place.md](items-of-an-array-are-taken-by-place.md) | Items of an array are taken by place |
| [keep-every-0-is-ignored.md](keep-every-0-is-ignored.md) | `--keep-every 0` was ignored |
| [kept-archive-rots-unseen.md](kept-archive-rots-unseen.md) | A job did not see later damage to a kept step's archive |
| [killed-job-drops-announced-steps.md](killed-job-drops-announced-steps.md) | The job after a killed one dropped announced steps |
| [full-folder-leaves-result-only-on-scratch.md](full-folder-leaves-result-only-on-scratch.md) | A full folder left a job's result only on scratch |
| [killed-job-leaves-steps-only-on-scratch.md](killed-job-leaves-steps-only-on-scratch.md) | A killed job left its last steps only on scratch |
| [killed-jobs-data-stays-on-scratch.md](killed-jobs-data-stays-on-scratch.md) | A killed job's data stayed on scratch |
| [fallback-drops-past-observables.md](fallback-drops-past-observables.md) | A fallback dropped the past observables |
| [cluster-only-run-does-not-fall-back.md](cluster-only-run-does-not-fall-back.md) | A client's run did not go on from its archive |
| [job-idles-for-an-absent-node.md](job-idles-for-an-absent-node.md) | A job with `--nodes` made no step without one machine |
| [frozen-folder-stops-the-nodes.md](frozen-folder-stops-the-nodes.md) | A frozen results folder stopped the nodes |
| [archived-kept-steps-fill-scratch.md](archived-kept-steps-fill-scratch.md) | Kept steps filled the scratch disks, though they were archived |
| [rescue-waits-for-lost-voters.md](rescue-waits-for-lost-voters.md) | RESCUE.txt fetched nothing without one machine of three |
| [steps-of-a-killed-old-job-are-not-fetched.md](steps-of-a-killed-old-job-are-not-fetched.md) | The steps of a killed job of 0.2.0 were not fetched |
| [fetched-steps-are-never-told.md](fetched-steps-are-never-told.md) | No job told of the steps that one had fetched |
| [upgraded-chain-ignores-named-plugin.md](upgraded-chain-ignores-named-plugin.md) | An upgraded chain ignored the plug-in that was named |
| [upgraded-chain-refuses-its-image.md](upgraded-chain-refuses-its-image.md) | An upgraded chain refused its own image |
| [hdf5-reader-is-not-confined.md](hdf5-reader-is-not-confined.md) | The HDF5 reader had the user's rights |
| [recorded-exports-differ-in-bytes.md](recorded-exports-differ-in-bytes.md) | Streams and VTKHDF files of the same rows differed |
| [chain-mixes-two-releases.md](chain-mixes-two-releases.md) | A chain of jobs took rows that another release had computed |
| [repeated-chain-fetches-old-steps.md](repeated-chain-fetches-old-steps.md) | A repeated chain fetched the steps that the earlier one had left |
| [swc-export-runs-out-of-files.md](swc-export-runs-out-of-files.md) | An SWC export on many threads ran out of open files |
| [migrated-chain-loses-killed-jobs-steps.md](migrated-chain-loses-killed-jobs-steps.md) | A migrated chain did not fetch the steps of its killed job |
| [new-chain-takes-steps-of-an-edited-model.md](new-chain-takes-steps-of-an-edited-model.md) | A new chain took the steps of the model as it was before an edit |
| [upgraded-chain-cannot-fall-back.md](upgraded-chain-cannot-fall-back.md) | The first job after an upgrade could not fall back on its archive |
| [fetched-job-lacks-its-first-kept-step.md](fetched-job-lacks-its-first-kept-step.md) | A kept first step was not fetched |
| [unfinished-save-keeps-killed-jobs-data.md](unfinished-save-keeps-killed-jobs-data.md) | An unfinished save kept a killed job's data for good |
| [waiting-job-misses-handed-in-steps.md](waiting-job-misses-handed-in-steps.md) | A waiting job missed the steps that a killed one's tasks handed in |
| [rescue-overlooks-handed-in-steps.md](rescue-overlooks-handed-in-steps.md) | A rescue waited for ever, beside the steps that had been handed in |
| [whole-number-in-a-table-is-rounded.md](whole-number-in-a-table-is-rounded.md) | A table rounded a whole number into its range |
| [lone-machines-steps-are-not-fetched.md](lone-machines-steps-are-not-fetched.md) | A lone machine's steps in the job's folder were not fetched |
| [handed-in-copies-block-the-chain.md](handed-in-copies-block-the-chain.md) | The copies that a killed job's tasks handed in blocked its chain |
| [killed-swc-export-leaves-drafts.md](killed-swc-export-leaves-drafts.md) | A killed SWC export left `.partial` trees |
| [lanes-traced-with-seed-zero-never-start.md](lanes-traced-with-seed-zero-never-start.md) | A rule on lanes was traced with the seed 0, and never ended |
| [list-of-64-bit-numbers-is-refused.md](list-of-64-bit-numbers-is-refused.md) | List of 64 bit numbers is refused |
| [local-in-a-switch-is-added-to.md](local-in-a-switch-is-added-to.md) | A local that a `case` skipped was not zero if it was added to |
| [long-past-is-dropped.md](long-past-is-dropped.md) | A long past was dropped |
| [long-segments-slow-a-cone.md](long-segments-slow-a-cone.md) | Long segments slowed a fast cone |
| [long-solve-taken-for-a-stall.md](long-solve-taken-for-a-stall.md) | A long solve on slow links was taken for a stall |
| [memory-confirms-steps-unasked.md](memory-confirms-steps-unasked.md) | Steps were confirmed in memory unasked |
| [merged-step-is-recomputed-unchecked.md](merged-step-is-recomputed-unchecked.md) | A step of another history was recomputed unchecked |
| [migrate-puts-old-plugin-back.md](migrate-puts-old-plugin-back.md) | A second migration put the old plug-in back |
| [model-travels-in-the-clear.md](model-travels-in-the-clear.md) | With `encrypt_bulk = false`, whoever could alter packets could alter a model |
| [moved-package-makes-another-run.md](moved-package-makes-another-run.md) | A moved package made another run |
| [nan-beside-infinity-becomes-default.md](nan-beside-infinity-becomes-default.md) | Nan beside infinity becomes default |
| [old-archive-goes-on-as-another-model.md](old-archive-goes-on-as-another-model.md) | An old archive went on with another default |
| [old-export-beside-other-grids.md](old-export-beside-other-grids.md) | An old export was imported with another step's grids |
| [old-history-not-recomputed.md](old-history-not-recomputed.md) | An old run's history was never recomputed |
| [old-rows-recomputed-with-other-bits.md](old-rows-recomputed-with-other-bits.md) | Lost rows came back with another release's arithmetic |
| [old-run-and-its-archive-diverge.md](old-run-and-its-archive-diverge.md) | An old run and its archive went on differently |
| [old-run-goes-on-without-its-options.md](old-run-goes-on-without-its-options.md) | An old run went on without its compiler's options |
| [old-run-is-read-without-environment.md](old-run-is-read-without-environment.md) | An old run was read without its environment |
| [open-run-refuses-a-cluster.md](open-run-refuses-a-cluster.md) | Open run refuses a cluster |
| [order-of-columns-makes-another-run.md](order-of-columns-makes-another-run.md) | The order of a table's columns made another run |
| [other-compiler-is-not-taken.md](other-compiler-is-not-taken.md) | `--other-compiler` did not choose it |
| [other-interrupt-stops-background-run.md](other-interrupt-stops-background-run.md) | Other interrupt stops background run |
| [oxygen-comes-from-periodic-walls.md](oxygen-comes-from-periodic-walls.md) | Oxygen came from periodic walls |
| [package-asks-for-its-own-macros.md](package-asks-for-its-own-macros.md) | A package asked for its own macros |
| [package-cannot-resume-old-run.md](package-cannot-resume-old-run.md) | A package could not resume an old run |
| [package-refuses-old-chain-of-jobs.md](package-refuses-old-chain-of-jobs.md) | A package refused an old chain of jobs |
| [page-keeps-later-step.md](page-keeps-later-step.md) | Page keeps later step |
| [periodic-archive-takes-the-results-room.md](periodic-archive-takes-the-results-room.md) | A periodic archive took the result's room |
| [picture-hides-that-it-is-a-sample.md](picture-hides-that-it-is-a-sample.md) | Picture hides that it is a sample |
| [queued-job-hides-a-lost-kept-step.md](queued-job-hides-a-lost-kept-step.md) | A queued job hid a lost kept step |
| [reading-old-archive-runs-code.md](reading-old-archive-runs-code.md) | Reading an old archive ran its code |
| [relayed-front-ignites-everywhere.md](relayed-front-ignites-everywhere.md) | A front that cells relayed broke out everywhere at once |
| [repeat-after-pythons-death-fails.md](repeat-after-pythons-death-fails.md) | A script failed if it was repeated at once after a kill |
| [repeated-submit-restores-no-model.md](repeated-submit-restores-no-model.md) | A repeated submit restored no model |
| [replaced-machines-drop-readers-step.md](replaced-machines-drop-readers-step.md) | A reader lost its step when all machines were replaced |
| [requeued-job-takes-edited-files.md](requeued-job-takes-edited-files.md) | A requeued job took edited files |
| [rescue-overlooks-machines-that-start-late.md](rescue-overlooks-machines-that-start-late.md) | Rescue overlooks machines that start late |
| [restarting-coordinator-costs-a-third-rollback.md](restarting-coordinator-costs-a-third-rollback.md) | A node that kept restarting cost a third rollback if it had been the coordinator |
| [resume-that-steps-recomputes-nothing.md](resume-that-steps-recomputes-nothing.md) | A resume that stepped left lost rows lost |
| [retried-submit-forgets-unarchived-run.md](retried-submit-forgets-unarchived-run.md) | Retried submit forgets unarchived run |
| [reuse-ignores-linked-library.md](reuse-ignores-linked-library.md) | `--reuse` ignored a linked object |
| [reuse-takes-old-results.md](reuse-takes-old-results.md) | `--reuse` reported an earlier release's result |
| [root-follows-a-folder-of-another-user.md](root-follows-a-folder-of-another-user.md) | Root wrote below a folder of another user, who could redirect it |
| [root-inits-cluster-through-foreign-link.md](root-inits-cluster-through-foreign-link.md) | Root inits cluster through foreign link |
| [rows-end-before-last-step.md](rows-end-before-last-step.md) | An export ended before `--last-step` |
| [run-is-lost-with-its-metadata-files.md](run-is-lost-with-its-metadata-files.md) | A run was lost with its metadata files |
| [salted-run-loses-step.md](salted-run-loses-step.md) | A late salt changed the past |
| [same-float-passes-ending.md](same-float-passes-ending.md) | The same float made a branch |
| [same-job-fails-once-its-source-cluster-is-gone.md](same-job-fails-once-its-source-cluster-is-gone.md) | A job failed once its source cluster was gone |
| [same-number-is-another-run.md](same-number-is-another-run.md) | 1.0 made another run than 1 |
| [same-run-passes-ending.md](same-run-passes-ending.md) | A continued run went past its ending |
| [sample-fails-sound-old-run.md](sample-fails-sound-old-run.md) | `verify --sample` failed a sound old run |
| [second-branch-is-taken-for-a-repeat.md](second-branch-is-taken-for-a-repeat.md) | Second branch is taken for a repeat |
| [series-of-other-agents-are-paired.md](series-of-other-agents-are-paired.md) | Series of other agents are paired |
| [sizeof-on-lanes.md](sizeof-on-lanes.md) | A rule could tell one lane from 16 by `sizeof` |
| [sound-constructors-do-not-compile.md](sound-constructors-do-not-compile.md) | Sound constructors did not compile |
| [sound-step-not-exported-while-last-is-lost.md](sound-step-not-exported-while-last-is-lost.md) | A sound step could not be exported while the last one was lost |
| [source-with-a-language-does-not-compile.md](source-with-a-language-does-not-compile.md) | A source with a stated language did not compile |
| [stable-feedback-fails-as-swinging.md](stable-feedback-fails-as-swinging.md) | Stable feedback failed as a swing |
| [state-outside-the-models-heap.md](state-outside-the-models-heap.md) | Rules could change state outside the model's heap |
| [static-constructed-from-the-seed-does-not-compile.md](static-constructed-from-the-seed-does-not-compile.md) | A static that was constructed from the seed did not compile |
| [static-fails-for-the-name-of-a-binding.md](static-fails-for-the-name-of-a-binding.md) | A static failed for the name of a structured binding |
| [static-from-constant-bindings-fails.md](static-from-constant-bindings-fails.md) | A static from constant structured bindings failed |
| [static-from-the-seed-fails-beside-an-accessor.md](static-from-the-seed-fails-beside-an-accessor.md) | A static from the seed failed if any class had a `seed()` |
| [static-in-a-for-keeps-its-first-caller.md](static-in-a-for-keeps-its-first-caller.md) | A static in a `for` kept its first caller's value |
| [static-in-a-lambda-fails-for-a-constant.md](static-in-a-lambda-fails-for-a-constant.md) | A static in a lambda failed for a constant of the function round it |
| [static-in-a-system-header.md](static-in-a-system-header.md) | A static from its caller passed in a header under `-isystem` |
| [static-with-two-symbols-fails.md](static-with-two-symbols-fails.md) | A static with two symbols failed the run |
| [steep-law-swings-for-ever.md](steep-law-swings-for-ever.md) | A steep law swung for ever, and a stable reaction was refused |
| [step-recomputed-in-memory-replaces-durable.md](step-recomputed-in-memory-replaces-durable.md) | A step that was recomputed in memory replaced its durable copies |
| [stop-after-interrupt-saves-nothing.md](stop-after-interrupt-saves-nothing.md) | Stop after interrupt saves nothing |
| [stopped-node-is-never-left-out.md](stopped-node-is-never-left-out.md) | A node that was stopped for seconds at a time was never left out |
| [submit-from-ignores-recording.md](submit-from-ignores-recording.md) | `submit --from` ignored its recording |
| [sweep-checks-without-origins-parameters.md](sweep-checks-without-origins-parameters.md) | A sweep checked values without its origin's |
| [sweep-hides-failed-runs.md](sweep-hides-failed-runs.md) | A sweep's failed runs only warned |
| [sweep-ignores-index-of-points.md](sweep-ignores-index-of-points.md) | Sweep ignores index of points |
| [sweep-ignores-origins-compiler.md](sweep-ignores-origins-compiler.md) | A sweep ignored its origin's compiler |
| [sweep-of-branches-fails-after-edit.md](sweep-of-branches-fails-after-edit.md) | Sweep of branches fails after edit |
| [sweep-refuses-named-points.md](sweep-refuses-named-points.md) | Sweep refuses named points |
| [ten-failing-schedules.md](ten-failing-schedules.md) | Ten of 20,000 simulated schedules failed in 0.2.0 |
| [pause-in-a-save-puts-off-the-next.md](pause-in-a-save-puts-off-the-next.md) | A pause in a save put off the next |
| [run-fails-for-disk-while-machine-is-away.md](run-fails-for-disk-while-machine-is-away.md) | A run failed for its disks while a machine was away |
| [failed-save-ends-all-checkpoints.md](failed-save-ends-all-checkpoints.md) | One failed save ended all checkpoints |
| [checkpoints-were-no-progress.md](checkpoints-were-no-progress.md) | Faults that were far apart were added up |
| [save-fails-on-disks-that-hold-two.md](save-fails-on-disks-that-hold-two.md) | A save failed on disks that hold two |
| [upgraded-cluster-of-many-runs-stands-still.md](upgraded-cluster-of-many-runs-stands-still.md) | An upgraded cluster with many runs stood still |
| [diff-waits-for-a-silent-node.md](diff-waits-for-a-silent-node.md) | `diff` waited for a node that it did not need |
| [trailing-slash-ties-latest-to-the-old-folder.md](trailing-slash-ties-latest-to-the-old-folder.md) | Trailing slash ties latest to the old folder |
| [two-holders-of-a-lock-on-nfs.md](two-holders-of-a-lock-on-nfs.md) | On NFS, two processes could hold one lock |
| [uneven-coordinates-are-ignored.md](uneven-coordinates-are-ignored.md) | Uneven coordinates are ignored |
| [unreadable-import-gives-a-salt.md](unreadable-import-gives-a-salt.md) | Damage to an import changed a run's random numbers |
| [unset-member-that-the-list-points-to.md](unset-member-that-the-list-points-to.md) | A member that the list pointed to stayed unset |
| [unset-unions-and-bases.md](unset-unions-and-bases.md) | Unions, some bases and a library's classes stayed unset |
| [upgraded-cluster-recomputes-nothing.md](upgraded-cluster-recomputes-nothing.md) | An upgraded cluster recomputed nothing |
| [watch-from-hides-a-recovery.md](watch-from-hides-a-recovery.md) | `watch --from` hid a recovery |
| [watch-of-a-lost-run-never-ends.md](watch-of-a-lost-run-never-ends.md) | The watch of a run that the cluster had given up waited for good |
| [whole-parameter-is-rounded.md](whole-parameter-is-rounded.md) | Whole parameter is rounded |
| [wiped-keepers-found-a-second-cluster.md](wiped-keepers-found-a-second-cluster.md) | Wiped keepers founded a second cluster |
| [abandoned-stop-overtakes-resume.md](abandoned-stop-overtakes-resume.md) | A stop that had been given up overtook a resume |
| [arm-of-a-branch-is-refused.md](arm-of-a-branch-is-refused.md) | The arm of a branch was refused |
| [branch-misses-dose-by-own-state.md](branch-misses-dose-by-own-state.md) | A branch missed a dose that went by an agent's age |
| [branch-of-a-replicate-keeps-its-dose.md](branch-of-a-replicate-keeps-its-dose.md) | The control of a replicate kept a dose |
| [coordinator-with-slow-link-keeps-its-role.md](coordinator-with-slow-link-keeps-its-role.md) | A coordinator with a slow link keeps its role |
| [drain-acts-again-on-the-replacement.md](drain-acts-again-on-the-replacement.md) | A drain acted again, on the replacement |
| [each-run-awaits-absent-machines-anew.md](each-run-awaits-absent-machines-anew.md) | Each resumed run waited 30 s anew for machines that were long gone |
| [earlier-release-steps-new-run.md](earlier-release-steps-new-run.md) | 0.2.0 stepped a run of 0.3.0 |
| [export-fails-after-coordinator-was-cut-off.md](export-fails-after-coordinator-was-cut-off.md) | An export failed after the coordinator was cut off |
| [first-state-forgotten-under-reader.md](first-state-forgotten-under-reader.md) | An imported first state was forgotten under its reader |
| [forget-overtakes-reader-that-is-cut-off.md](forget-overtakes-reader-that-is-cut-off.md) | `forget` overtook a reader that was cut off |
| [frames-refuse-a-kept-step.md](frames-refuse-a-kept-step.md) | `frames([7])` refused a kept step |
| [import-over-slow-link-is-never-stored.md](import-over-slow-link-is-never-stored.md) | An import over a slow link was never stored |
| [interrupted-sweep-goes-on-in-a-pool.md](interrupted-sweep-goes-on-in-a-pool.md) | An interrupted sweep went on in a pool of processes |
| [job-ignores-linked-library.md](job-ignores-linked-library.md) | A job ignored another linked library |
| [killed-migration-fails-next-resume.md](killed-migration-fails-next-resume.md) | A killed migration failed the next resume |
| [labels-reorder-an-array-of-vectors.md](labels-reorder-an-array-of-vectors.md) | Labels such as x.0, y.0, z.0, x.1 were reordered |
| [large-arm-is-refused.md](large-arm-is-refused.md) | A large arm was refused before its dose |
| [listed-before-it-votes.md](listed-before-it-votes.md) | A node was listed before it was a voter |
| [live-page-rolls-run-back.md](live-page-rolls-run-back.md) | The live page interrupted a run |
| [metrics-never-pass-a-lost-history.md](metrics-never-pass-a-lost-history.md) | The metrics never passed a lost history |
| [metrics-round-observables.md](metrics-round-observables.md) | The metrics rounded observables |
| [old-archive-takes-any-source.md](old-archive-takes-any-source.md) | An old archive took any source |
| [old-plugin-with-threads-is-not-read.md](old-plugin-with-threads-is-not-read.md) | An old plug-in with a thread or a shared library could not be read |
| [old-run-goes-on-without-its-library.md](old-run-goes-on-without-its-library.md) | A run of 0.2.0 went on without its library |
| [branch-at-step-0-ignores-its-first-state.md](branch-at-step-0-ignores-its-first-state.md) | A branch from step 0 ignored a parameter of the first state |
| [edited-default-is-refused-after-import.md](edited-default-is-refused-after-import.md) | An edited default was refused after an import |
| [branch-with-a-new-range-misses-dose.md](branch-with-a-new-range-misses-dose.md) | A branch with a new range missed its dose |
| [branch-misses-dose-in-edited-rule.md](branch-misses-dose-in-edited-rule.md) | A branch missed a dose that was edited in a rule |
| [branch-of-an-archived-import-misses-dose.md](branch-of-an-archived-import-misses-dose.md) | A branch of an archived import missed a dose |
| [branch-too-large-to-try-misses-dose.md](branch-too-large-to-try-misses-dose.md) | A branch that was too large to try missed a dose |
| [control-with-two-zeros-keeps-its-dose.md](control-with-two-zeros-keeps-its-dose.md) | A control with two zeros kept its dose |
| [branch-of-a-continued-import-misses-dose.md](branch-of-a-continued-import-misses-dose.md) | A branch of a continued import missed a dose |
| [old-run-goes-on-without-its-cmake-library.md](old-run-goes-on-without-its-cmake-library.md) | A run of 0.2.0 went on without its CMake project's library |
| [upgraded-run-with-lost-history-cannot-be-archived.md](upgraded-run-with-lost-history-cannot-be-archived.md) | An upgraded run that had lost its history could not be archived |
| [old-run-goes-on-without-late-option.md](old-run-goes-on-without-late-option.md) | An old run went on without an option that mattered later |
| [old-run-with-a-table-cannot-resume.md](old-run-with-a-table-cannot-resume.md) | A run of 0.2.0 with a table could not be resumed |
| [old-run-with-dead-twin-goes-on.md](old-run-with-dead-twin-goes-on.md) | An old run went on after one of two twins had died |
| [page-shows-frame-that-no-run-has.md](page-shows-frame-that-no-run-has.md) | The live page showed a frame that no run had |
| [paused-reader-loses-step-in-rolling-restart.md](paused-reader-loses-step-in-rolling-restart.md) | A paused reader lost its step when every node was restarted in turn |
| [refused-resume-cancels-a-stop.md](refused-resume-cancels-a-stop.md) | A refused resume cancelled a stop |
| [repeated-chain-takes-rows-of-old-release.md](repeated-chain-takes-rows-of-old-release.md) | A repeated chain took an earlier release's rows |
| [reuse-forgets-a-given-default.md](reuse-forgets-a-given-default.md) | A reuse forgot a default that was given |
| [rows-deleted-under-reader-when-disk-has-room.md](rows-deleted-under-reader-when-disk-has-room.md) | Rows were deleted under their reader |
| [slow-link-holds-up-the-run.md](slow-link-holds-up-the-run.md) | One node's slow link held up the run |
| [slow-reader-fills-the-disks.md](slow-reader-fills-the-disks.md) | A slow reader filled the disks |
| [slow-save-gives-no-reason.md](slow-save-gives-no-reason.md) | A run that waited for a slow save gave no reason |
| [starved-nodes-never-save.md](starved-nodes-never-save.md) | Starved nodes never saved |
| [stop-succeeds-though-run-has-failed.md](stop-succeeds-though-run-has-failed.md) | A stop succeeded though the run had failed |
| [stopped-coordinator-keeps-its-role.md](stopped-coordinator-keeps-its-role.md) | A coordinator that kept being stopped kept its role |
| [two-branches-wait-for-each-other.md](two-branches-wait-for-each-other.md) | Two submissions waited for each other |
| [two-pauses-lengthen-a-later-failover.md](two-pauses-lengthen-a-later-failover.md) | Two pauses lengthened a later change of coordinator |
| [untreated-arm-of-an-import-is-refused.md](untreated-arm-of-an-import-is-refused.md) | The untreated arm of an archived import was refused |
| [watch-gives-up-in-an-outage.md](watch-gives-up-in-an-outage.md) | A watch that began in an outage gave up |
| [with-hides-a-failed-run.md](with-hides-a-failed-run.md) | Leaving `with` hid a failed run |
| [axes-of-an-array-of-vectors.md](axes-of-an-array-of-vectors.md) | The axes of an array of vectors are taken by place |
| [client-crashes-as-it-exits.md](client-crashes-as-it-exits.md) | `verify --sample` of a cluster now and then crashes as it exits |
| [index-is-dropped-beside-a-namesake.md](index-is-dropped-beside-a-namesake.md) | An index of ids is dropped beside a field `ID` |
| [models-log-is-cut-short.md](models-log-is-cut-short.md) | A model's own log is cut short |
| [renamed-field-takes-a-vectors-column.md](renamed-field-takes-a-vectors-column.md) | The fields `x` and `y` vanish beside a vector called `field` |
| [second-edit-hides-a-missed-dose.md](second-edit-hides-a-missed-dose.md) | A second edit hides a missed dose |
| [stop-beside-a-frozen-node-was-not-set-up.md](stop-beside-a-frozen-node-was-not-set-up.md) | Three cases of a pending stop were now and then not set up |
| [job-ignores-grace-time.md](job-ignores-grace-time.md) | A preempted job let its grace time pass |
| [job-misreads-its-allocation.md](job-misreads-its-allocation.md) | A job misread what Slurm had given it |
| [releases-accept-each-other.md](releases-accept-each-other.md) | Releases accepted each other |
| [proof-of-a-branch-is-told-the-answer.md](proof-of-a-branch-is-told-the-answer.md) | A branch's proof was told the answer |
| [endless-loop-is-left-out.md](endless-loop-is-left-out.md) | The compiler left out a loop that never ends |
| [build-takes-what-it-cannot-vouch-for.md](build-takes-what-it-cannot-vouch-for.md) | The build took code that it could not vouch for |
| [assignment-to-a-choice.md](assignment-to-a-choice.md) | g++ read the right side of two assignments last |
| [damaged-cache-is-run.md](damaged-cache-is-run.md) | A damaged entry of the cache was run |
| [upgrade-fails-an-active-run.md](upgrade-fails-an-active-run.md) | A run failed while it waited for its upgrade |
| [requeued-job-is-refused-after-upgrade.md](requeued-job-is-refused-after-upgrade.md) | A job that was requeued across an upgrade was refused |
| [chain-credits-the-wrong-release.md](chain-credits-the-wrong-release.md) | A chain of jobs credited its steps to the wrong release |
| [reader-of-hdf5-sees-the-environment.md](reader-of-hdf5-sees-the-environment.md) | The reader of HDF5 saw the environment |
| [stale-hits-of-the-shared-assembly.md](stale-hits-of-the-shared-assembly.md) | A copy of a model got a build that was not its own |
| [heir-with-other-bits-steps-on.md](heir-with-other-bits-steps-on.md) | An heir that was known to compute other bits got a region |
| [scale-of-speeds-drifts.md](scale-of-speeds-drifts.md) | A replacement got many times its share |
| [no-copies-during-a-replay.md](no-copies-during-a-replay.md) | No lost copy was made during a restore or a replay |
| [status-is-silent-during-a-replay.md](status-is-silent-during-a-replay.md) | A run that was replaying gave no reason for standing still |
| [late-spare-never-steps-in.md](late-spare-never-steps-in.md) | A spare that came after a loss stayed idle for good |
| [unfit-spare-hides-a-fit-one.md](unfit-spare-hides-a-fit-one.md) | A weak spare hid a fit one |
| [young-replacement-is-set-aside.md](young-replacement-is-set-aside.md) | The replacement for a young node was set aside, and all rolled back |
| [slow-link-gets-work-again.md](slow-link-gets-work-again.md) | A node with a narrow link got work again after every term |
| [azure-wave-is-never-heard.md](azure-wave-is-never-heard.md) | `reclaim` missed a wave of Azure's notices |
| [reclaim-never-asks-an-ipv6-address.md](reclaim-never-asks-an-ipv6-address.md) | `reclaim` never asked an IPv6 address with a letter in it |
| [forget-deletes-under-paused-reader.md](forget-deletes-under-paused-reader.md) | `forget` did not wait for a paused reader after a rolling restart |
| [restarted-node-turns-replays-off.md](restarted-node-turns-replays-off.md) | One restarted node turned replays off |
| [heir-never-takes-over-between-saves.md](heir-never-takes-over-between-saves.md) | A drain never ended, since its heir never took over |
| [coordinator-drained-with-another.md](coordinator-drained-with-another.md) | The coordinator, drained together with another node, made all restore |
| [long-agenda-aborts-nodes.md](long-agenda-aborts-nodes.md) | One broken connection aborted the nodes of a long run |
| [old-sums-are-dropped.md](old-sums-are-dropped.md) | A broken connection rolled a long run back |
| [adoption-unpacks-all-sums.md](adoption-unpacks-all-sums.md) | An adoption took nodes past their memory limit |
| [adoption-passes-for-a-join.md](adoption-passes-for-a-join.md) | A new coordinator took an adoption for a join |
| [old-checkpoint-is-reported-again.md](old-checkpoint-is-reported-again.md) | An old checkpoint was reported to a new coordinator |
| [joiner-does-not-await-its-checkpoint.md](joiner-does-not-await-its-checkpoint.md) | A joiner cost the steps before it came, if its checkpoint was slow or dropped |
| [checkpoint-for-joiner-fills-tight-disks.md](checkpoint-for-joiner-fills-tight-disks.md) | A joiner's checkpoint took the room of the next save |
| [adopted-fault-starts-no-checkpoints.md](adopted-fault-starts-no-checkpoints.md) | A fault that was adopted started no checkpoints |
| [drain-leaves-checkpoint-behind.md](drain-leaves-checkpoint-behind.md) | A drain left the checkpoint behind |
| [peers-hang-up-on-heirs-rows.md](peers-hang-up-on-heirs-rows.md) | Peers hung up on an heir's rows |
| [heirs-rows-go-to-leavers.md](heirs-rows-go-to-leavers.md) | An heir stored its rows on nodes that were leaving |
| [frames-pile-up-in-memory.md](frames-pile-up-in-memory.md) | Frames piled up in memory, and rolled the run back |
| [rows-outlast-a-notice.md](rows-outlast-a-notice.md) | Copying recorded rows outlasted a notice |
| [list-is-taken-for-tuple.md](list-is-taken-for-tuple.md) | A list was taken for a tuple |
| [constant-is-read-by-its-class.md](constant-is-read-by-its-class.md) | A constant's own method was passed over |
| [private-names-are-one-attribute.md](private-names-are-one-attribute.md) | Two private attributes were one |
| [super-gives-class-method-the-base.md](super-gives-class-method-the-base.md) | A class method got its base class through super() |
| [numpy-number-is-taken-for-pythons.md](numpy-number-is-taken-for-pythons.md) | NumPy's numbers were taken for Python's |
| [numpy-count-changes-cpythons-draws.md](numpy-count-changes-cpythons-draws.md) | A NumPy int changed CPython's draws |
| [stored-setting-is-read-as-f32.md](stored-setting-is-read-as-f32.md) | A stored setting had 32 bits only in the translation |
| [enum-field-does-not-start-as-zero.md](enum-field-does-not-start-as-zero.md) | An enum's field did not start as zero |
| [field-called-model-is-dropped.md](field-called-model-is-dropped.md) | A field called model was dropped |
| [check-rounds-a-large-default.md](check-rounds-a-large-default.md) | A default beyond 2^53 was shown rounded |
| [slips-in-a-class-end-in-a-traceback.md](slips-in-a-class-end-in-a-traceback.md) | Slips in a class ended in a traceback |
| [abstract-kind-is-blamed-on-abc.md](abstract-kind-is-blamed-on-abc.md) | An abstract kind was blamed on abc |
| [search-misses-a-derived-kind.md](search-misses-a-derived-kind.md) | A search for Cell missed Stem(Cell) |
| [import-takes-a-number-that-is-no-member.md](import-takes-a-number-that-is-no-member.md) | An import gave an enum a number that is no member |
| [enum-member-is-sent-as-its-number.md](enum-member-is-sent-as-its-number.md) | An enum's names and numbers were confused |
| [interpret-reads-tables-otherwise.md](interpret-reads-tables-otherwise.md) | interpret read values otherwise than a run |
| [bool-comes-back-as-uint8.md](bool-comes-back-as-uint8.md) | A bool came back to Python as uint8 |
| [resume-ignores-edited-constants.md](resume-ignores-edited-constants.md) | An edit of a model's constants went unnoticed |
| [renamed-file-is-another-model.md](renamed-file-is-another-model.md) | A renamed file, or a comment, made another model |
| [damaged-translation-is-run.md](damaged-translation-is-run.md) | A damaged translation in the cache was run |
| [check-ignores-recorded-rows.md](check-ignores-recorded-rows.md) | check ignored recorded rows |
| [check-of-a-class-leaves-cpython-out.md](check-of-a-class-leaves-cpython-out.md) | check of a class left CPython out |
| [file-that-runs-itself-never-ends.md](file-that-runs-itself-never-ends.md) | A file that ran itself never ended |
| [python-and-compilers-outlive-the-run.md](python-and-compilers-outlive-the-run.md) | Python and the compilers outlived the command |
| [interpret-fails-with-a-launcher.md](interpret-fails-with-a-launcher.md) | interpret did not find halo's headers |
| [threads-switch-all-warnings-off.md](threads-switch-all-warnings-off.md) | Threads switched all warnings off |
| [profile-calls-all-work-waiting.md](profile-calls-all-work-waiting.md) | The profile called all work waiting |
| [profile-names-the-translation.md](profile-names-the-translation.md) | The profile named lines of the translation |
| [step-in-a-range-compiles-for-minutes.md](step-in-a-range-compiles-for-minutes.md) | A long range or list compiled for minutes |
| [table-with-two-whole-rates-is-refused.md](table-with-two-whole-rates-is-refused.md) | Two whole numbers among rates were refused |
| [u64-fails-within-its-range.md](u64-fails-within-its-range.md) | Arithmetic on a u64 failed within its range |
| [model-under-pytest-is-called-edited.md](model-under-pytest-is-called-edited.md) | A model in a file of pytest was called edited |
| [replay-reuses-the-lost-id.md](replay-reuses-the-lost-id.md) | A replay gave its heir the id of the lost stepper, and the survivors spun |
| [failed-heir-joins-at-once.md](failed-heir-joins-at-once.md) | An heir with a broken link joined at once, and cost a rollback |
| [full-coordinator-gets-no-heir.md](full-coordinator-gets-no-heir.md) | On nearly full nodes the coordinator got no heir |
