# Where each promise came from, and what excuses it

[docs/promises.md](../docs/promises.md) has the promises and today's tests. This is what that page also held until 0.2.0: each promise's source, the excuses, and the tables by which the
checks were first planned. Most of the *episodes* below belonged to the independent checks and are not in `tests/`, which is one reason why they left the manual.

P1 to P52 were drawn from the project's requirements and the documents of commit 1c83617, without reading the code. Numbers never change, and no promise is
dropped or weakened: new ones go at the end. The source of each is the README, SECURITY.md, python/README.md, a page of `docs/`, or one of these:

- **B**, the requirements with which the project began.
- **U**, the requirement for faults: "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. A node that comes back with an old or empty disk catches up before it votes or answers. Never lose data that was confirmed as saved, or data that can't be replaced. Other data may be recomputed, so carry on without it instead of waiting."

P53 to P75 came with the documents of 3a68d03, and the rest with 0.2.0. *Xn* marks a promise that a document excuses in part, and **the stronger promise stands**.

| | Source | Excuse |
| --- | --- | --- |
| P1 | B, U, README 1 | X1 |
| P2 | commands, semantics |  |
| P3 | B, README 2 |  |
| P4 | B, README 4, commands, live-page |  |
| P5 | promises, cluster |  |
| P6 | semantics, api, cluster |  |
| P7 | files |  |
| P8 | semantics, substances |  |
| P9 | semantics, commands, install | X1 |
| P10 | B, README 3, faults | X2 |
| P11 | B, U, faults | X3, X4 |
| P12 | U, faults | X3, X4, X5 |
| P13 | U, faults | X6 |
| P14 | files, faults | X7 |
| P15 | faults, checkpoint-format |  |
| P16 | checkpoint-format |  |
| P17 | U, faults | X8 |
| P18 | faults, promises |  |
| P19 | faults, cluster |  |
| P20 | commands, faults |  |
| P21 | B, README 3, commands | X4 |
| P22 | commands, promises |  |
| P23 | faults, promises |  |
| P24 | U, README 5 | X3, X4 |
| P25 | commands, faults |  |
| P26 | commands, cluster |  |
| P27 | commands |  |
| P28 | files |  |
| P29 | files, sampling |  |
| P30 | commands |  |
| P31 | U, faults | X9 |
| P32 | faults | X5 |
| P33 | U, README 5, faults, cluster |  |
| P34 | faults | X9 |
| P35 | U, B, commands, faults |  |
| P36 | U, faults |  |
| P37 | promises |  |
| P38 | faults |  |
| P39 | faults | X4 |
| P40 | faults | X5 |
| P41 | faults, status |  |
| P42 | faults, semantics |  |
| P43 | B | X10 |
| P44 | commands | X2 |
| P45 | commands, promises |  |
| P46 | files, checkpoint-format |  |
| P47 | python/README |  |
| P48 | cluster, share/ | X11 |
| P49 | SECURITY |  |
| P50 | SECURITY, cluster |  |
| P51 | SECURITY |  |
| P52 | SECURITY, live-page |  |
| P53 | faults, README, CHANGELOG | X12 |
| P54 | faults, checkpoint-format | X13 |
| P55 | faults |  |
| P56 | faults, CHANGELOG | X14 |
| P57 | faults, checkpoint-format |  |
| P58 | faults | X15 |
| P59 | faults, cluster |  |
| P60 | faults, CHANGELOG | X16 |
| P61 | faults, cluster, CHANGELOG |  |
| P62 | faults, cluster, CHANGELOG | X19 |
| P63 | faults, checkpoint-format, CHANGELOG |  |
| P64 | faults, CHANGELOG |  |
| P65 | faults, CHANGELOG |  |
| P66 | commands, sampling, CHANGELOG | X17 |
| P67 | semantics, api, commands | X17 |
| P68 | files, semantics, cluster |  |
| P69 | checkpoint-format, chunk-compression |  |
| P70 | cluster, faults, files, CHANGELOG |  |
| P71 | SECURITY | X18 |
| P72 | substances, CHANGELOG |  |
| P73 | cluster, faults, CHANGELOG |  |
| P74 | faults, CHANGELOG |  |
| P75 | faults, status, CHANGELOG | X10 |
| P76 | upgrading |  |
| P77 | commands |  |
| P78 | cluster |  |
| P79 | commands, cluster |  |
| P80 | faults |  |
| P81 | commands, faults |  |
| P82 | semantics |  |
| P83 | files |  |
| P84 | files, cluster |  |
| P85 | files |  |
| P86 | cluster |  |
| P87 | files |  |
| P88 | SECURITY |  |
| P89 | semantics |  |
| P90 | files |  |
| P91 | checkpoint-format, faults |  |
| P92 | checkpoint-format, faults |  |
| P93 | lanes |  |
| P94 | recording |  |
| P95 | recording |  |
| P96 | recording |  |
| P97 | recording |  |
| P98 | faults, cluster |  |
| P99 | faults |  |
| P100 | faults |  |

## Where a document excuses a promise

X1 to X11 quote the documents of 1c83617, X12 to X18 those of 3a68d03, and X19 those of 0.2.0.

- **X1** README "Known limits", semantics: impure rules (addresses, reads out of bounds) and open evaluation order. Fair for a model that is no function of its state; it does not excuse a difference that halo's own flags, headers or compilers cause.
- **X2** README 3, faults: `halo run` confirms steps that are on one machine. B has no such exception, so it stands only while every such event says `machines: 1`. Nor may nodes that share a machine count as two.
- **X3** faults "What is not covered", README "Known limits": a silently old voter beside a second bad disk (or a wiped former voter) and absent voters; the loss of every voter's disk. U allows neither a stale answer nor the loss of data that other disks still hold: P11, P12 and P24 stand. Waiting is allowed.
- **X4** faults "When the cluster waits", `recover --help`: after `recover`, confirmed steps may be "lost", or "announced again", and a machine declared gone "must not come back". P11, P12, P21 and P24 stand for whatever a remaining machine holds; a returner must be refused or catch up.
- **X5** faults "A cluster is bootstrapped once", "Joining two clusters": wiped keepers with unused files answer as an empty cluster and may accept a run. U says that an empty disk catches up before it answers.
- **X6** faults: the loss of every copy of an import and of every save is "not covered". Fair only if as many machines as `--copies` lost their disks before a repair was possible; not if copies were miscounted, left unrepaired or deleted.
- **X7** README: metadata of 1 MB holds "about a dozen" kept steps on 1,000 nodes. It must be refused at `submit`, never dropped later.
- **X8** faults, README: reads of a lost kept step fail until the cluster is idle, and a stepping run "gives way" to a lost history. U says to carry on without what can be recomputed: only the command that needs it may wait.
- **X9** faults, README: with fewer than four machines, or half the voters away, the run waits, perhaps for an operator. That costs only time, so U allows it, provided that nothing is lost and P38 and P39 hold.
- **X10** README, status: efficiency is 39 to 66%, and nothing was run beyond 216 machines, against B's 1,000 and 2,000. Admitted, not met.
- **X11** cluster: a job that is killed, or loses its first machine, loses the saved steps since its last periodic archive. U has no such exception; P78 bounds it.
- **X12** README, faults "What is not covered": a run is lost with every disk that has its metadata file, "which may be only two". P12 stands while any machine holds its files.
- **X13** faults: copies on a node that is lost, hung or refuses the metadata file are left out, and a cluster that `recover` has cut down to one machine shows what that has. P10, P11 and P13 stand.
- **X14** faults, status: both sides of a `recover` go on, and an import that was being uploaded can then be deleted. A cluster with stale metadata "works with what it has", and a command repeated meanwhile makes a second run. `keeper/` must be deleted by hand before a machine returns, and not after. P13, P24, P25, P32, P33 and P39 stand.
- **X15** faults: the files of a save or a submission that a power cut interrupted may stay until an operator forgets them. P20 stands, except where deleting them could lose what another side has confirmed.
- **X16** faults: "a node that restarts must reach an etcd member to rejoin". P33 stands.
- **X17** semantics: assembly, linked libraries, some flags and plug-ins with no plain build can loosen the reference's arithmetic too, and halo sees less of a plug-in that it did not compile. As for X1, P1 and P9 stand for what halo's own flags, headers and compilers cause.
- **X18** SECURITY: the folders above are not checked, and a command that reads a saved step runs the model with its caller's rights. P50 stands.
- **X19** faults: a drain that has used half of its deadline saves, and restores without the node. P62 stands for drains with no deadline, and no step is computed again.

## What the tests check

The tables below were drawn up from the documents alone, before the list above, and `tests/promises/` was written without reading the engine.
It uses only the public commands, and reads disks only as [checkpoint-format.md](../docs/checkpoint-format.md) says.

The runs are of `cortex`, `jumpers` with random layouts, `opinions`, whose floating-point sums depend on their
order, `parade`, whose every state is known in closed form, and `chronicle`, whose history has many log segments. A check marked † needs to know the faults, so it
says nothing about a record that was made without `campaign.py`.

### The answer: P1 to P8

| Promise | Check |
| --- | --- |
| Model, seed and steps decide every bit; machines, threads, layouts, codecs and faults do not | `same_bits`: every digest from `watch`, `stop`, `status` and `verify` is the reference's at that step |
| No step is published that was computed from part of a border | `same_bits`; `known_answer` counts each marcher's neighbours and their clocks in every step |
| Neighbours and messages come in one order, so a plain sum is safe | `same_bits` on `opinions` |
| Observables and the ledger are exact | `same_ledger_and_observables` |
| The reference itself does what [semantics.md](../docs/semantics.md) says | `known_answer`, for moves, walls, births, deaths and messages |
| No agent is lost or duplicated, in a hand-over either | `agents_are_conserved`, `exports_are_whole` |
| A message arrives once, wherever its recipient has moved, unless that has died | `known_answer` |
| Stopping, resuming and extending a run change no bit | `same_bits`: most runs are stopped or extended |

### Saved steps: P10, P11, P14 to P17, P19, P23, P28 and P29

| Promise | Check |
| --- | --- |
| A step is announced only when it is synced on two machines | `two_machines`; `announced_steps_are_on_two_disks`† cuts the power everywhere just after a step is announced, and counts the agents in the shards that two disks hold alike |
| So losing one machine and its disk loses no announced step | `rollbacks_stop_at_the_last_saved_step`†, with disks destroyed as steps are announced |
| Older saves go only when a newer one is saved, and `--keep` keeps | `announced_steps_are_on_two_disks`†, `kept_steps_stay` |
| Two copies are restored after a loss; a damaged copy is read from the other, and replaced | `every_run_finishes`: after each episode and each run, `verify` must come to pass |
| `verify` exits with 1 if a copy is missing | `verify_notices_a_missing_copy` |
| `verify` and `export` work while the run goes on | `a_whole_cluster_can_read_its_saves`†, `exports_are_whole` |
| A history that has lost every copy is recomputed, while its run steps or after it has ended, and gets its three copies back | `every_run_finishes`†, with `--storage`: log segments are deleted or damaged on every disk, and more faults follow |
| So is a kept step, or the last of a run that has ended | `every_run_finishes`†, with `--storage`: `verify` must come to pass again; `same_bits`, `kept_steps_stay` |
| `watch`, `archive` and the export of observables wait for that | `lost_history_is_waited_for` |
| Every client is told the same of the past, before and after | `history_is_told_as_before`: whole `saved` events, the recoveries between them, and exported rows |
| A drained node holds nothing that is needed | `announced_steps_are_on_two_disks`†, leaving out that node's disk |

### Clients: P4, P12, P21, P22, P24, P25, P30, P35 and P49

| Promise | Check |
| --- | --- |
| Saved steps come strictly in order, from any node, with no gap or repeat across reconnects and `--from` | `in_order_without_gap_or_repeat` |
| Every multiple of `--save-every` is announced, and so is the step at which a run stops | `every_due_step_is_announced` |
| `progress` carries no results | `progress_carries_no_results` |
| A node that wakes, is in a minority, or has an old or empty disk catches up before it answers | `no_answer_is_stale`: some clients run on the struck machines |
| Repeating `submit` is safe, and a run that was accepted is never lost | `a_submitted_run_exists_once` |
| The run needs no client | `every_run_finishes`: `submit` has ended, and watchers are killed |
| Exit codes, errors on standard error, one JSON object a line, and `updates` counts a step once | `commands_keep_their_interface` |
| Without the key nobody can submit, read, watch or stop; etcd's ports need it too | `strangers_get_nothing`, `only_the_operator_stops_a_run` |

### Going on: P31 to P37

| Promise | Check |
| --- | --- |
| The others go on while a node is dead, frozen, cut off either way, or has a full disk, or a link is broken | `every_run_finishes`†: three more steps must be saved *before* the fault is mended |
| They also go on while a disk hangs, under etcd too | The same, with `--storage`: the file system is frozen |
| The larger side of a partition goes on, and recomputes what only the other side has | `every_run_finishes`†, `in_order_without_gap_or_repeat` |
| A majority of disks that are all behind does not outvote the rest | `no_answer_is_stale`, after a power cut that is arranged so |
| Any node may be lost, the coordinator and etcd's members included, in a save, hand-over or recovery | The same, with faults aimed at those |
| A node that keeps failing, drops large packets or is too small does not hold a run up | `test_unreliable_nodes.py`; the simulation's encores |
| Nodes that return rejoin, with an old, empty or damaged disk too | `every_run_finishes`†: all five must be members again after each episode |
| After a power cut everywhere the run resumes by itself, even with one disk old, empty or damaged, or one machine missing | `every_run_finishes`†, `no_answer_is_stale` |
| No fault makes a node crash | `no_node_ends_by_itself`† |

### What exercises P53 to P75

The episodes are those of [the independent check](promise-checks.md). Its checks of P53 to P64 each try one part of their promise. The episodes are also held against P1 to P42. Names with capitals are unit tests.

| | Episodes | Tests |
| --- | --- | --- |
| P53 | `every_record_lost`, `every_record_old`, `all_witnesses_destroyed` | `test_lost_metadata.py`, `test_metadata_files_under_faults.py`, `simulation_of_lost_metadata` |
| P54 | `lost_entries`; each count of the disks | `MetadataFiles`, `MetadataFilesOfASubmission`, `MetadataFileStore`, `test_lost_replicas.py` |
| P55 | `recover_names_too_few`, `returning_witness` | `StaleRegisterState`, `test_stale_metadata.py` |
| P56 | `recover_splits_upload` | `MetadataMerge`, `test_lost_metadata.py`, `simulation_of_splits` |
| P57 | Each id and epoch that a client sees | `Branches` |
| P58 | `files_of_no_run` | `MetadataFiles`, `InheritedUpload`, `test_lost_metadata.py` |
| P59 | `shared_machine`, `old_disk_and_former_witness` | `SharedMachine`, `FormerVoter`, `test_stale_metadata.py` |
| P60 | `many_links`, `bridged_pairs`, `large_packets` | `EveryGraph`, `BrokenLinks`, `NodesThatReachNoStore`, `simulation_with_impairments`. All ask that some voter reaches most voters |
| P61 | `unfit_joiner` | `UnloadableModel` |
| P62 | `join_and_drain`, `replace` | `Joining`, `Resizing`, `DrainedCopies`, `test_resizing.py`, `test_unreadable_copies.py` |
| P63 | `unreadable_copies`, `rotten_copies` | `CountedCopies`, `CheckpointStoreFault` |
| P64 | `takes_no_entries`, `full_disk` | `SlowReplica`, `PreviousSave`, `StreamedSaves`, `MetadataFiles` |
| P65 | | `HopelessGaps`, `GapsOfAbsentFiles` |
| P66 | | `test_plain_build.py`, `test_compilers.py`, `test_loose_arithmetic.py` |
| P67 | | `test_compilers.py`, `test_float_mode.py`, `test_inspected_build.py` |
| P68 | | `test_feedback.py`, `test_continuing.py`, `test_launchers.py` |
| P69 | | `Compression`, `compressed_chunk_fuzz`, `test_earlier_releases.py` |
| P70 | `small_joiner` | `Memory`, `MoveLimits`, `StreamedSave`, `test_uneven_memory.py`. No test measures the 400 MB of an import |
| P71 | | `test_planted_links.py`, `KnownCluster` |
| P72 | | `Convergence`, `Advice` |
| P73 | | `test_draining.py`, `Clients.SilentAddressesDoNotCostAWaitEach` |
| P74 | `flap` and the storms, in which no sound run may fail | `Deaths`, `Kills`, `test_runaway_rules.py` |
| P75 | | `SaveSchedule`, `SaveCost`. The share of the time and the other speeds are only measured, in [scaling.md](../docs/scaling.md) |

### What exercises the promises from P84

The episodes are those of [the independent check](independent-check.md#archives-by-the-nodes-manifests-as-blobs-and-slots).

| | Episodes | Tests |
| --- | --- | --- |
| P84 | `archive_stages`; each archive that a client makes during any episode | `test_archives.py`, `Transfer` |
| P85 | `from_stages` | `test_archives.py`, `test_copies_of_inputs.py`, `CopiedImport` |
| P86 | Four jobs that lose their manifests, shards, model or disks | `test_archives.py` |
| P87 | `filtered_exports`, with CSV, HDF5 and streams | `test_exports_by_nodes.py`, `test_export.py` |
| P88 | | `SharedFilesOnDisk` |
| P89 | `table_outlives_losses`; the jobs of P86 | `test_tables_and_images.py` |
| P90 | The jobs of P86 | `test_python.py`, `test_sweeps.py` |
| P91 | `all_manifests_but_one`, `manifest_of_an_import`, `drain_the_holders`. None measures the metadata | `Manifests` |
| P92 | `every_manifest`, `every_copy`. Both let the active run end, and try only the first sentence | `Reconciler`, `CopyPolicy`, `PreviousSave`, `test_moving_copies.py`, `two_lasting_faults_test.cpp` |
| P93 | `faults_during_moves` | `test_lanes.py`, `tests/unit/search`, the random tissues |
| P94 | Each export of rows, in [any episode](independent-check.md#recording-deadlines-and-unannounced-checkpoints) | `test_recording.py` |
| P95 | The same; `bulky_rows`; four runs that overfill a node | `test_recording.py`, the random models, the simulation |
| P96 | `rows_all_but_one`, `rows_every_copy`, `rows_read_under_blows`, `bulky_rows`. None counts the copies as a step is announced | `test_recording.py`, the simulation |
| P97 | Archives made during any episode; nine chains of jobs | `test_recording.py` |
| P98 | `rolling_restart`, `sigterm_and_more`, `drain_with_deadline` | `Deadlines`, `DeadlineOfANode`, `test_resizing.py` |
| P99 | `unannounced`. How far a run went back was read in the logs | `test_unannounced_checkpoints.py` |
| P100 | `slow_node`, which asks only that the run goes on | `SlowNode`, `Speeds` |

### Checked elsewhere

These promises are outside the campaigns. Their tests, but for `test_exposure.py`, were written with the code.

| Promise | Tests |
| --- | --- |
| Every model gives the same bits with either compiler, any instructions, and up to 250 nodes | `tests/system/test_same_bits.py` |
| Grids, pair sums, random numbers and ids are as [semantics.md](../docs/semantics.md) defines them | `tests/unit/{api,grid,reference}` |
| So are substances, on any layout and after lost nodes; they conserve mass, are within their tolerance, cross no wall, and converge to analytic solutions | `tests/unit/solver`, `test_substances.py` |
| An impure model is refused; a model's mistake or crash fails the run and names the step | `test_user_models.py`, `test_bad_input.py` |
| So does a rule that loops, takes all the memory or gets its node killed, and the cluster stays usable | `test_runaway_rules.py`. No test has the kernel do the killing |
| `halo run` tells the truth about its one machine, saves on Ctrl-C, leaves no process, and resumes on any node count | `test_local_runs.py` |
| A shard whose copies are all gone is recomputed, and announced once; a slow disk only delays | `test_lost_disks.py`, the simulation |
| Where going on is not safe the cluster waits and says why, and `halo cluster recover` ends that | `test_lost_disks.py`, `test_partitions.py` |
| The last machine, or survivors without the memory, wait; a busy node is not dropped; clocks need not agree | `test_lost_nodes.py` |
| Imports, archives and branches go on bit for bit, and an import is never lost | `test_import.py`, `test_saved_steps.py`, the simulation |
| Copies go to different racks | `tests/unit/checkpoint` |
| Garbage on the wire or on a disk crashes nothing, but for the values of a model's own fields | `tests/fuzz` |
| A node that comes late is given work, and a drain repeats no step | `Joining`, `Draining` and `Resizing` in `tests/unit/cluster`; `test_resizing.py`; the simulation |
| With too few disks that have room the run waits; if all are too small, or it outgrows the memory, it ends and can be resumed | `Recovery`, `Failures` and `Memory` in `tests/unit/cluster` |
| A state that fits its nodes goes on fitting them, wherever its agents lie | `UnevenMemory` in `tests/unit/cluster`; `test_uneven_memory.py` |
| A cluster works on one run at a time; `halo forget` frees the disks; the history is replayed from any step | `Clients` and `Runs` in `tests/unit/cluster` |
| `halo resume` recomputes the lost history of a local run | `test_lost_disks.py` |
| A disk that hangs for good is done without, so another machine can then be lost | `test_lost_disks.py`, the simulation |
| Wiped keepers found no second cluster; drained machines may be wiped, and all may be replaced | `test_bootstrap.py`, `test_draining.py`, the simulation |
| Machines that were named to `halo cluster recover` may be alive, or return | `LivingMachines` in `tests/unit/keeper`; `InheritedUpload` in `tests/unit/cluster`; `test_inherited_uploads.py` |
| Stale metadata gives way to the newest, also in `halo cluster recover`; nodes of one machine do not hold the metadata alone | `test_stale_metadata.py`; `StaleRegisterState` and `SharedMachine` in `tests/unit/keeper` |
| Survivors with a whole copy of a step have its metadata file, and a new coordinator shows no step too soon and takes none back | `MetadataFiles` in `tests/unit/cluster` |
| What each release stored is read, unchanged, and goes on with its model built again; a migration may be cut short | `test_earlier_releases.py`, `test_upgraded_clusters.py`, `test_migrate.py` |
| Readers load no code, and an edited source is noticed | `test_stored_models.py` |
| A batch job keeps its result, and mixes no two runs | `test_slurm_job.py`, `test_job_continuation.py` |
| Rules change nothing that they share | `test_shared_writes.py` |
| Files mean after a round trip what they meant before | `test_round_trips.py` |
| Runs outlive the loss of every voter's metadata, also with replicas that return late | `test_lost_metadata.py`, `test_metadata_files_under_faults.py`, the simulation; `MetadataFiles` and `MetadataMerge` in `tests/unit/cluster` |
| In every order of events within small bounds, no old or empty disk and no deposed leader loses metadata | `tests/spin`, with one exception that it also shows: an old disk beside a second bad one [can outvote an absent voter](one-consensus.md). Such metadata is repaired from the metadata files: the row above |
| The key is readable only by its owner, `halo run` listens on loopback only, and the live page takes no orders | `test_exposure.py` |
| The table of power cuts in [faults.md](../docs/faults.md); a voter with a full disk and a dead member of etcd are replaced | `tests/unit/keeper`, `test_lost_nodes.py`, `test_lost_disks.py` |
| Each kind of damage in [checkpoint-format.md](../docs/checkpoint-format.md) is noticed, and a later version is refused | `tests/unit/checkpoint` |
| A wrong key, version or garbage is refused; only bulk lanes may go in the clear, and only if asked | `test_intruders.py`, `TcpNetworkTest` in `tests/unit/platform` |
| Bad input gets exit code 2 and is named, and a run overwrites none of the user's files | `test_bad_input.py`, `test_import.py` |
| Exports keep every bit, their parts add up to the whole, and other programs read them | `test_export.py`, `tests/unit/output` |
| `verify --sample`, `diff` and `check` find a wrong result and say where | `test_sample.py`, `test_saved_steps.py`, `test_model_api.py` |
| A model is compiled again when anything that it includes changes | `test_user_models.py` |
| The live page shows a part of a saved step, and beyond loopback tells nothing without the token | `test_live_page.py` |
| Its sample is even, and the same on any nodes and after a failure | `test_live_page.py`, `test_live_tissue.py` |
| A Slurm job archives before its time limit, and the next goes on from there | `test_launchers.py`, on one machine |
| `doctor` names what is wrong, and `plan` is close to the run | `test_doctor_and_plan.py` |
| Python gives the reference's results | `test_python.py` |

### Not checked, or not kept

The list was drawn up twice more, each time by someone who had written neither code nor checks.

| Promise | How it stands |
| --- | --- |
| A disk that hangs makes saves late for up to 40 s | That the run goes on is checked, but with a limit of two or three minutes. Reads from a frozen file system do not hang |
| The run goes on while a lost history is not asked for | Not checked apart: in the campaigns some client always asks |
| It is designed for 40 billion agents on 2,000 machines | No check at that size. [scaling.md](../docs/scaling.md) has what was measured |

[The journal](independent-check.md) says what the campaigns found, and
[which planted bugs](planted-bugs.md) each kind of check caught.
