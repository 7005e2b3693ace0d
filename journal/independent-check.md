# The independent check

Tests that are written with the code share its blind spots. So [the promises](../docs/promises.md) were listed,
and `tests/promises/` was written, from the documents alone. The source was first read after the first campaign
had begun, to [plant bugs](planted-bugs.md). Some kinds of fault were added later, and one check was repaired.

## How it works, and why

- **Recording is apart from checking.** A record can be checked again when a check improves, and the recorder
  also runs against real machines whose faults come from elsewhere.
- **Each machine has an ext4 disk of its own**, on a loop device. Killing a process loses nothing that it wrote,
  so it cannot show a missing sync. Shutting the file system down without flushing does.
- **Faults come in episodes**, each within what [faults.md](../docs/faults.md) says is survived, and the cluster
  must be whole again before the next. So any loss is a violation, and nothing has to be explained away.
- **Ten clusters of five run side by side**, because a fault mostly waits for timers.

## The campaigns

    tests/promises/campaign.py --out FOLDER --seed SEED

All ran on 32 cores that other work kept at a load of about 70 to 200. Each took about 40 core-minutes.
The last of these was on c4794f7, long before the present stepper. One fix came after it, in how commands read a run's folder.

| | First | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| Commit | f4475d8 | 3dc685c | 66b46e1 | c4794f7 |
| Seed | 101 | 1 | 11 | 21 |
| Minutes | 9.1 | 8.0 | 7.7 | 7.9 |
| **Faults** | 328 | 327 | 330 | 324 |
| Node killed | 17 | 49 | 40 | 37 |
| etcd killed | 18 | 15 | 9 | 8 |
| Paused | 18 | 12 | 30 | 28 |
| Power cut on one machine | 15 | 11 | 13 | 11 |
| Power cut everywhere | 27 | 50 | 44 | 45 |
| One machine stays away after that | 6 | 7 | 6 | 4 |
| Cut off | 18 | 11 | 31 | 27 |
| Cut off one way | 37 | 24 | 22 | 29 |
| One link broken | 20 | 11 | 11 | 13 |
| Split two against three | 27 | 14 | 15 | 14 |
| 2 to 30% of packets lost | 15 | 12 | 11 | 10 |
| Old disk | 24 | 40 | 31 | 32 |
| Empty disk | 26 | 21 | 22 | 23 |
| A bit flipped in every file, then a restart | 20 | 17 | 18 | 16 |
| A bit flipped in every piece, while running | 19 | 14 | 12 | 11 |
| Full disk | 16 | 15 | 10 | 10 |
| Drained | 5 | 4 | 5 | 6 |
| Of all those, on the coordinator | 141 | 142 | 160 | 169 |
| At an announcement | 42 | 38 | 71 | 68 |
| In a save | 40 | 35 | 36 | 33 |
| Amid hand-overs | 10 | 8 | 7 | 8 |
| Just after a `recovery` event | 8 | 3 | 3 | 7 |
| Runs | 98 | 85 | 99 | 80 |
| Saved steps | 3,606 | 3,435 | 3,946 | 3,672 |
| Digests compared | 44,358 | 38,964 | 38,197 | 38,113 |
| Readings of the disks | 51 | 58 | 55 | 57 |
| Tries without the key | 670 | 605 | 675 | 580 |
| **Violations** | 4, all of the first finding below | 0 | 0 | 0 |

No campaign saw a wrong bit, a lost or repeated step, a stale answer, a stall or a crash.

## On real machines

The same recorder and checker, against rented one-core virtual machines, with faults caused from outside them. The
checks that need to know the faults, those of rollbacks and of the disks among them, say nothing here.

| | First | Second |
| --- | --- | --- |
| Commit | Shortly before `v0.1.0` | 8739703 |
| Machines | 16 | 17 |
| Bytes a packet | 60,000 | 1,500 |
| **Faults** | 45 | 56 |
| Power lost | 15 | 13 |
| Lossy links | 7 | 10 |
| Partitions | 7 | 6 |
| Disks wiped | 6 | 4 |
| Pauses | 5 | 13 |
| The coordinator killed | 5 | 8 |
| Machines destroyed | 0 | 2 |
| Runs | 22 | 15 |
| Saved steps | 1,128 | 489 |
| Recoveries | 40 | 20 |
| Digests compared | 12,342 | 5,854 |
| **Violations** | 0, in 19 checks | 0, in 21 checks |

The first column leaves out 12 tries to kill the coordinator that are not known to have struck. The second run had
`--seed 31 --size 8 --drains 1`, and 93 tries without the key.

Faults in runs of 16 million agents and more, with their recovery times, are in [earlier-clusters.md](earlier-clusters.md#faults).

## After the faster engine

Someone new drew up the list again, and added `--storage`: runs with long histories, a frozen file system, and the loss of
every copy of chapters or of kept steps, with further faults while they are recomputed. The engine changed after
[the simulation](simulation.md#the-check-after-the-faster-engine) had failed, and the campaigns were then repeated.

| Commit | Where | Seed | Faults | Among them | Saved steps | Digests compared | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7b4f214 | Real processes | 41 | 331 | 148 on the coordinator | 4,795 | 42,469 | 0 |
| 7b4f214 | With `--storage` | 61 | 205 | 51 lost histories, 17 hung disks | 9,780 | 59,845 | 0 |
| 7b4f214 | 18 real machines | 61 | 53 | See below | 571 | 8,602 | 0 |
| 06bede6 | Real processes | 101 | 326 | | 5,066 | 41,950 | 0 |
| 06bede6 | With `--storage` | 81 | 209 | 45 lost histories, 16 lost kept steps, 14 hung disks | 7,822 | 60,926 | 0 |
| 06bede6 | 18 real machines | 131 | 31 | See below | 80 | 2,370 | 0 |

The real machines had one core and packets of 1,500 bytes. On 7b4f214 the faults were 11 pauses, 10 partitions (5 one way), 9 of lossy links,
5 kills and 5 pauses of the coordinator, 4 power losses on one machine and 2 on all, 2 machines destroyed, 2 empty disks, an old one,
a slow one, and the deletion of every copy of a history. Three more tries at the coordinator are not known to have struck.

On 06bede6 they came within five minutes: 8 of lossy links, 7 pauses, 6 partitions (2 one way), 3 power losses on one machine and
2 on all, 2 kills and a pause of the coordinator, a machine destroyed and an empty disk. Two more tries at the coordinator are not counted:
the destroyed machine had been the first coordinator, and its log went with it. The recorder ran on a 19th machine that no fault touched,
with `--seconds 305 --seed 131 --size 8 --drains 1`. It saw five runs finish, one of each model, with 13 recoveries, and all 23 checks hold.
The build was of b5544e4, which differs from 06bede6 only in tests, documents and results.

That record is the smaller one. Its one drain was refused, for a node that had just been cut off for 6 s, and no fault was aimed at every copy
of a kept step. So the recomputing of kept steps was checked only on real processes and in the simulation.

## What was found

Trial runs found these. All are fixed, and the first two are in [bugs.md](bugs.md).

1. During a drain, `halo verify` reported one copy and exited with 0. There were two, and it counted wrongly.
2. With no fault, `halo verify` said that no copy of a step could be read, just after a `halo stop --now`.
   `a_whole_cluster_can_read_its_saves` was added for it, too late for the first campaign.
3. The `model_hash` of `submitted` was the end of a file's name, and not the hash.

The campaign with `--storage` found a fourth in its first minutes, on the day's new code. `halo archive` and the export of
observables are meant to wait for a lost history. If nobody had noticed the loss yet, they failed at once, and each new try
uncovered only the next chapter: 39 commands failed in three records. They now read the whole history first. The same
campaign stalls on 72463a1, which does not recompute history, so it can fail in that way too.

The documents left these out, and now say them:

- Absent machines are waited for, for 30 s, before their pieces are recomputed.
- `watch --from` also leaves out recoveries from earlier steps.
- `intact: false` from `verify` may only mean that a piece's holders are down.
- A run's status has no `saved_step` before the first save; the names of its phases; that a cluster works on one
  run at a time; that a drained node stays idle until it is restarted.

Both new models were written from [api.md](../docs/api.md), and compiled and agreed with the reference at the
first try. So did the reader of pieces with [the format](../docs/checkpoint-format.md).

## Mistakes in the check itself

- **One check could hardly fail.** It looked for rollbacks past a saved step in the streams of watchers that used
  `--from`, which hides most of them. We noticed because it counted none after 27 partitions. It now reads the
  whole history. All three records were checked again with it, and each such rollback (0, 2 and 9) was in an
  episode that may put several machines out of reach.
- halo's own client hangs up on a server with another key, so its failure says nothing about the server. A plain
  TLS client now knocks with no key, a wrong one and the right one.
- One campaign died because a disk was still busy just after its node was killed, probably by an etcd that the node had begun to add
  45 ms before. Unmounting is now tried for 5 s. Someone else confirmed that no check, limit or seed changed.
- Two planted bugs got past the first kinds of fault: see [planted-bugs.md](planted-bugs.md).

## The check of 0.2.0

Saves, drains and the record had changed, so someone who wrote none of that checked P1 to P7, P10 to P42, P49 and P50 again, and five new things:

| Promise | How it is judged | The check can fail |
| --- | --- | --- |
| An import has three copies from `submit` on (P13) | The disks are read as the command returns. Two holders of one piece are destroyed 0 to 8 s apart, and the run must end. Or every piece is deleted, and the same `submit` must store it anew | On ae355da |
| No copy counts on a draining node (P80) | With two or three drains under way, all nodes are frozen: the last announced step must be whole on two machines that stay. Then a machine is lost | Not shown: ae355da passed both of its readings |
| A drained disk stays drained, and a clone serves (P80) | The disk returns as it was before its drain, under any name, also in a power cut. One of two or three clones is drained | On ae355da |
| No guess at the latest run (P81) | Each `latest_runs`, and each `verify` without `--run`, is held against the confirmed submissions and resumes | On a falsified record |
| A run that stands still says why (P81) | No 45 s of statuses with one step, and no reason or warning | On a falsified record |

The first row below is `campaign.py`. The others are [the larger check](promise-checks.md), with five new kinds of episode from the third row on. The load was 45 to 215 on 32 cores.

| Commit | Seed | Clusters | Faults | Requests | Digests compared | Reported as broken |
| --- | --- | --- | --- | --- | --- | --- |
| 6bca0449 | 7101, 7102 | 2 | 61 | 2,174 | 8,331 | |
| 6bca0449 | 7201 | 8 | 233 | 9,860 | 30,604 | |
| 6bca0449 | 7301 | 4 | 136 | 5,598 | 14,434 | P20 once, P80 twice |
| f9cf5f03 | 7202 | 8 | 257 | 11,672 | 32,991 | P20 once, P39 twice |
| 4d9861db | 7203 | 8 | 178 | 10,510 | 39,564 | |
| 4d9861db | 7204 | 3 | 73 | 4,832 | 9,152 | |
| d6b9251b, with [terms on lanes](terms-on-lanes.md) | 7205 | 8 | 208 | 12,451 | 34,633 | |

No answer was wrong, and nothing that had been confirmed was lost. The reports:

- **P20.** The model of a submission that was never confirmed stayed on a disk, after a power cut or a storm of faults, and the log named it. That is X15.
- **P80.** A drained node shows as `DRAINING` again while an epoch begins, and the check read it at one instant. One also wrote the model to its disk: its old disk came back in a power cut, and it coordinated
  for 3 s before it learnt of its drain. It got no piece and no seat. *The check was changed:* the state must be one of the two, and `DRAINED` within 30 s, and the model does not count.
- **P39.** `recover` asked for a machine that an earlier episode had destroyed without a drain, as faults.md says, and the harness did not name it. *The harness was changed* to name those, and no drained one. Seed 7204 plays that order.

[A review](fault-test-review.md#milder-and-open) found the second change sound, and the first milder.

**Found by hand,** both mended: [`--from` could not name a run](latest-run.md), and [a drained node kept the last machine from answering](node-table.md#what-went-wrong-on-the-way).

**Held by hand.** Two million agents were imported on three, four and five machines, once with a machine killed during the upload. Two holders were destroyed as `submit` returned, and each run ended with the digest of a calm one.
The kills of [holding-still](holding-still.md) ended with the run done, twice, but the run was over before the last kill. Thirteen drains in 51 s each took under 9 s, with no rollback.
Commands without `--run` meant the resumed run after every record was lost, and waited when only an older entry was left.
1,300 new simulated schedules passed at 6bca0449: the seeds 71,001 to 71,040 and 71,101 to 71,160 of ten families, and 300 with bounded saves.

**Seen, and left.** The parts of those imports had one piece each, and a part begins four machines after the one before. So on four machines three hold all of it, and on any multiple of four a quarter get nothing.

**Not covered.** Real machines, more than nine nodes, shared storage, drains that wait for memory, upgraded clusters, both sides of a split taking runs, and a model that kills its nodes.

## Archives by the nodes, manifests as blobs, and slots

Nodes now write and read archives and filter exports, a job falls back on its archive, tables are parameters, manifests have left the metadata, and one reconciler makes all copies.
A new stepper was on the branch `slots`. Someone who wrote none of that listed P84 to P92, and gave [the larger check](promise-checks.md) nine more kinds of episode. Its programs' additions are on the branch `check-additions`.

| Episode | Does | Is judged by |
| --- | --- | --- |
| `archive_stages` | Freezes `halo archive` of 40,000 agents when its folder shows one of six stages. Then it kills the client or cuts the power, or kills, wipes, pauses or cuts off a node | With an index the folder has the reference's digest, and without one it does not open. After one node's fault the command succeeds. No byte of a finished archive changes |
| `from_stages` | The same for `submit --from`, by what the nodes' disks show. The archive is deleted as `submit` returns, and two holders of a shard are wiped in a power cut | The run ends with the reference's digests |
| `filtered_exports` | The same for CSV, HDF5, split HDF5 and streams, with a random field, box and sample | The check filters a whole export itself, which has the reference's digest. Only a sample's ids come from halo, from a calm archive |
| `table_outlives_losses` | Changes a table's file and deletes an image's after `submit`, wipes three holders of the model in turn, and cuts the power | The run, its extension and a run from its archive have the reference's digests |
| `all_manifests_but_one`, `every_manifest`, `manifest_of_an_import` | Deletes, shortens or flips a bit of manifests, with kept steps and imports | The disks are counted, and `verify` must come to pass |
| `drain_the_holders` | Drains up to four holders of a manifest at once while the coordinator restarts, and wipes them in a power cut | The disks that stay are counted as the drains return |
| `faults_during_moves` | Restarts, pauses and replaces nodes in the second half of `cortex` at scales 0.05 and 0.07, which reach 49,000 and 68,000 agents. Four runs of five had a random layout every 13 or 45 steps | The reference of cb59948b, which has none of the new stepper or its lanes |

The load was 90 to 140 on 32 cores.

| Commit | Seed | Clusters | Episodes | Faults | Requests | Digests compared | Reported as broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cb59948b, before the reconciler | 8101 | 6 | 26 | 159 | 8,294 | 21,126 | P20 once |
| cb59948b | 8102 | 4 | 7 | 67 | 3,862 | 7,603 | |
| 42514d28, a draft of 7f6f7296, the reconciler | 8103 | 4 | 10 | 57 | 4,811 | 5,355 | P13 twice, P19 once |
| 18594a8b, a draft of 02d236b0 | 8105 | 8 | 36 | 239 | 11,962 | 27,804 | |
| A merge with the `src`, `include` and `models` of 6613a5e3 | 8106 | 7 | 22 | 149 | 8,312 | 16,408 | P20 once |
| 80e07a01 of `slots`, with audits, and random sorts in two clusters | 8104 | 5 | 8 | 87 | 9,136 | 11,008 | |

No answer was wrong, and nothing that had been confirmed was lost. The reports:

- **P20.** The files of a submission that was never confirmed stayed, after `recover` or a power cut, and the log named them. That is X15.
- **P13 and P19** were the check's mistake. An import had lost every manifest, and the same `submit` stored it again under new names. The check added up the agents of both sets of shards, and found no whole save.
  The new set was on three machines in each count. *The check was changed:* the shards of one upload may also be the whole. The same record then passes. Nobody else has read that change.
  It did show that the first set [stays on the disks](../docs/limits.md).

**One bug was found, and mended in 8ef70529.** Four batch jobs ran a model with a table, an image, readings and an ending, whose files were changed once it had begun. All nodes lost their manifests, their shards,
their whole checkpoint store, or their disks. Three jobs went on from their archives. The one that had lost the store, and so the model, but not the metadata, still waited after eight minutes at 18594a8b:
a job fell back when its run waited for an import, and not when it waited for the model. With the mend, all four end with the reference's digests, rows and observables, and have an archive of each kept step.

**Not covered.**

- `slots` together with the reconciler, and any commit of `slots` after 80e07a01. That commit does have the halos off the control loop.
- The new checks were not shown to fail on a falsified record or a planted bug. Only that of the jobs has failed, on the bug above.
- The client was frozen in mid-command 59 times of 60, but the nodes were not, and a shard is copied in milliseconds. So few faults can have struck a node within a copy; `test_archives.py` does that with strace.
  Nor can a sort be seen from outside, so no fault was aimed at one.
- Real machines, a network file system, nodes that do not see the folder, VTKHDF and SWC under faults, P88, and all of P92 but the return of lost steps.

## The slots together with the reconciler

2a723ab8 was the first commit with both. Someone who wrote neither ran [the larger check](promise-checks.md) on it, unchanged in its episodes, limits and judge, with audits on and at a load of 70 to 130 on 32 cores.
*Large* means `cortex` at scales 0.05 and 0.07, with random sorts in every other cluster, against a reference from before the slots.

| Commit | Seed | Models | Clusters | Episodes | Faults | Requests | Digests compared | Reported as broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2a723ab8 | 8200 | Large | 4 | 11 | 116 | 11,152 | 6,343 | P91 once, P92 three times |
| 2a723ab8 | 8201 | Small | 10 | 41 | 249 | 14,634 | 28,286 | P20 once, P35 once |
| 2a723ab8 | 8202 | Large, with new seeds | 4 | 14 | 80 | 11,301 | 11,265 | |
| 0c679b7d | 8203 | Small, and `vessels` below | 12 | 47 | 241 | 13,967 | 21,337 | |

No answer was wrong, and nothing that had been confirmed was lost. The reports:

- **P91 and P92** are one event. Every manifest of every save had been destroyed, and the kept steps were not all back in the check's 150 s. The log shows them being recomputed one after another with no pause,
  at up to 0.26 s a step. The cluster was ended before the last, so **their return was not seen.** The same episode passed in two other clusters, one of them large.
- **P20** is X15: a power cut struck a submission, and the log named its files.
- **P35** is a race in the check. It stopped waiting after 2.5 s, at its third save, and its judge counted two. The run was saving five times a second.

**Models.** All of these equal the reference, at 2a723ab8 unless a commit is named.

| What | How much |
| --- | --- |
| Random tissues and models, with audits | 16 and 10 new seeds, 104 runs |
| Random expressions in rules and terms on lanes, over every type, vectors, and values such as NaN, -0, subnormals and the ends of each range | 16 models of 27 expressions, on AVX2 and AVX-512, five of them by clang++ |
| `vessels`: two kinds on lanes that link to each other, three extents for one kind, links in visible parts and messages, a lattice at exact ranges, sums first read late, and a population that dies out and returns | 93 runs on random layouts, 48 at 9109f8b8 and 9 at 08709db0 |
| The model with which the slots were [first tested](stable-slots.md#found-by-an-independent-test) | 36 runs at 0c679b7d, 36 at 9109f8b8 and 9 at 08709db0 |
| Simulated schedules, with audits | 10 new seeds |

**What was found.** None of it came from faults or random models. It came from reading the last mends, and writing what a modeller might.

| Finding | Kind |
| --- | --- |
| With g++, `self.uniform() < rate * self.exponential()` drew in one order singly and in the other on lanes. The sampled check missed so rare an outcome, and the digest depended on `--simd`. 6dc0247b mends that form | Silent |
| After that mend the same held for `self.jitter(1)[2] - self.uniform()`, for an operand that is a function which draws but returns nothing random, and for one that rarely changes a field which the other operand reads | Silent |
| `add_term`, `extent`, `add_term`, `extent` gave each term the other's extent, in the reference too. 081c9af3 refuses it | Silent |
| A loop on a plain flag that a `when` sets, as in drawing again until a value is positive, hung `halo run`, whatever `--rule-timeout` said | A hang |
| `self->part = {}` gave zeros on lanes, and the part's initialisers singly. 6dc0247b mends it | A sound run failed |
| On shared storage, an older kept step is recomputed if the three nodes with its manifest go and the coordinator changes. `verify` failed for 36 s. [commands.md](../docs/commands.md#where-data-can-be) promises that nothing is recomputed | Time |

The three that name no mend of their own were open at 08709db0. A bare `sqrt`, `abs`, `floor` and `round` after `using namespace halo::lanes` gave the same bits everywhere.

**The four weakenings of [manifests as blobs](manifests-as-blobs.md#how-safe-it-is).** The second is the last finding above. The others were only read. One more file to damage breaks no promise, since it has a shard's copies.
A step that is recomputed unchecked keeps P17 for any model that X1 does not exclude. A seat for a long-drained folder is a short lapse of P19 and P80, which takes over a hundred later drains and the loss of its file `drained`.

**Changes from eb0e568c to 2a723ab8,** read by someone who wrote none of them.

| Change | Verdict |
| --- | --- |
| A reader counts a replica's last silence towards its time to return | Sound, and its test is unchanged. It gives up at most 8 s sooner, with an error. By our arithmetic a reader with one replica now does so after about 41 s, before the 45 s for which its step is held |
| A restore has a window for each thread | At most 60 MiB in place of 22.5. Not measured under a tight memory limit |
| The harness reads all that strace wrote before it asks whether that attached | As strict: the assertion is the same |
| N5's test has lost four sizes | Rightly. The disks have 3.63 MB for the save, and we measured two copies at 3.36 MB for 5,000 agents, 3.63 for 5,220 and 4.01 for 5,490, at step 30. Today 5,220 takes no rollback and 5,280 three. The others end, saying that the disks are too small |
| Raw ghosts must exceed 16 bytes, not 32 | They have lost their ids. The ratio that deltas must reach is harder for it |
| The old codec's tests | Each has a successor, but for the choice of codec and the forecast of a missing column, which went with their code |
| An overwrite with too many kept steps is no longer tried | Slightly weaker, as [its review](fault-test-review.md#more-changes) says: no case is now refused by the coordinator |
| The tests of the metadata's limits, the former expected failures, the unreadable folder, the interrupted upload, the simulated operator, the vanishings' tap | As strict, or gone with their limit. The two limits that were eased for a while are back |

**Not covered.** Real machines, and faults aimed at a sort, which cannot be seen from outside. The checks of P11 and of P84 to P92 are still not shown to fail on a falsified record. P88 was not tried.

## Recording, deadlines and unannounced checkpoints

Since 2a723ab8 the engine had gained recording, unannounced checkpoints, drains with a deadline, the hand-over on SIGTERM, one table of suspects, the coordinator's thread and memory on credit.
Someone who wrote none of it drew P94 to P100 from the documents. **No fault lost data, gave a wrong answer or hung a run. One wrong answer that needs no fault is open: W42.**

**The method.** Nine runs in ten now record their lineage, whole frames and sampled frames, and one model has two tables of events. The truth is the reference's recording, whose rows are first counted against its ledger.
During the faults a client exports whole series, spans of steps and archives. Each export must equal the truth line for line, reach the last step that anyone had been told of, and not pass the step that a later `status` shows.
The checks of P94, P95 and P97 fail on a falsified record. Those of P96 and P98 to P100 were not shown to.

| Commit | Seed | Episodes, all with audits | Count | Faults | Requests | Exports compared |
| --- | --- | --- | --- | --- | --- | --- |
| eaccc8da | 8300 | SIGTERM alone and with a second fault, deadlines, runs that announce little, lost copies of rows | 32 | 202 | 23,883 | 3,062 |
| eaccc8da | 8320 | Nearly the whole deck: kills, pauses, partitions, power cuts, lost disks and metadata, drains, joins | 94 | 561 | 44,778 | 4,757 |
| c1cdc09b | 8340 | 24 frames in each step, while nodes leave or fail and their files of rows are harmed | 6 | 72 | 8,430 | 677 |
| 3b34ec15 | 8360, 8390 | Some of each | 17 | 138 | 13,402 | 1,451 |
| d3175fd1 | 8400 | Slow nodes, pauses, SIGTERM, an empty disk | 7 | 31 | 3,757 | 429 |

Seed 8320 was ended early, to free the machine, so four of its 22 clusters had no last audit. A fifth ended because the check still read a split export through virtual datasets. It now reads the parts, and seed 8390 ran that episode.
Only seed 8320 reported anything, and the logs show no fault of halo's:

- **P35,** twice. One is the race in the check that is described above. In the other, a run that saved every step did not end in 120 s. It was saving six steps a second, with a load of about 130 on 32 cores.
- **Standing still,** twice. The record ended between a `status` line and its exit code, so the judge took that answer to have come infinitely late. Both clusters were still logging when the record ended.

**Beside the campaigns.**

| What | Result |
| --- | --- |
| Nine chains of jobs with up to three faults each: killed, cancelled, warned, a lost machine, or the loss of all rows, manifests or disks | All six series of every archive equal the reference's |
| Four runs in which one step overfills a node, with up to 2.4 million rows in a series | The same |
| Events from a rule on lanes, with an empty row and with fields named as the fixed columns, on two layouts | The same |
| Random models and tissues, with audits and recording: 4 at c1cdc09b, 10 at 3b34ec15. `vessels` on 9 layouts at the last two commits | All equal the reference |
| Eight rolling restarts of four nodes, and five pairs of drains with a deadline | No rollback was announced |
| The commands and the Python of [recording.md](../docs/recording.md), and about 35 bad or odd inputs | They work. Each refusal names its cause |

**What was found.**

| Finding | Now |
| --- | --- |
| `self->d += 2 * self->f + spends()`, where `spends` lowers `f` once it passes a threshold, gives another digest on lanes, with exit code 0. It was known to be possible. The first model written to show it did | Open, as [W42](../docs/known-issues.md). `halo check` finds it |
| Exports were promised to be the same bytes on any layout. A stream's batches follow the segments, and two VTKHDF exports of one folder differ. The values are equal | The document promises that of CSV only |
| `--last-step` beyond the last saved step gave fewer rows without a word | It warns |
| A run that went on from an unannounced checkpoint of step 329 said that it went back to step 0 | Documented |
| `lineage()` has no kind for a living agent of the first state | Documented |

**The three findings that were open.** The loop on a plain flag now ends, with the right digest. Of the three forms of operands with effects, one now equals the reference and two fail by name; W42 is what remains.
On shared storage the kept step is no longer recomputed. `verify` still failed 3 s after the loss, and passed at 11 s.

**Not covered.** Real machines; faults in a run that records and has regions large enough to keep pairs; `halo serve`. A mistake in a row's values that the reference shares would pass.

## One lane, streaming and withdrawn steps

Since e8c394ef, single agents had come to run on numbers with one lane, sorts to follow links, and large kinds to stream their next generation. The search and the balancer had changed.
Halts withdrew planned steps, slow nodes were shed at a save, saves came sooner after faults, commits were sent again, and `verify` followed drains.
Someone who wrote none of it checked the promises again. **Nothing that had been confirmed was lost, and no answer was wrong. One command could all but hang, which is mended, and 10 of 20,000 new schedules fail.**

| New episode | Does | Is aimed at |
| --- | --- | --- |
| `halts_under_blows` | Freezes a node as a `stop` arrives, so that nodes have begun different steps. Then one is killed, paused, cut off or sent SIGTERM | Withdrawn steps: P5, P22, P27 |
| `slow_node_and_more` | Lets a node run a tenth of the time, while the run is stopped or another node fails | Shedding: P99, P100 |
| `frequent_kills` | Seven kills, 4 to 8 s apart, in a run that announces little | Earlier saves: P11, P35 |
| `unanswered_commits` | Saves every step, and cuts the coordinator off eight times for 0.5 to 3 s | Commits sent again: P21, P24 |
| `verify_during_drains` | Freezes a `verify` while a node is drained and wiped. Then it flips a bit, which the next must find | P29 |

Nine runs in ten recorded. *Large* is `cortex` at scale 0.05, against the states and recorded rows of e8c394ef's reference, so faults have now struck runs that both record and keep pairs.
From seed 9003 on, every other cluster sorted at random and streamed all kinds, as did that of 9006. All but 9006 had audits. The load was mostly 30 to 110 on 32 cores.

| Commit | Seed | Models | Clusters | Episodes | Faults | Requests | Digests compared | Reported as broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 24fa1d31 | 9001 | Small | 4 | 14 | 105 | 10,832 | 9,320 | P20, P35 and P41, once each |
| bf3dbf1b | 9002 | Small | 1 | 2 | 23 | 2,066 | 1,318 | P29 once |
| bf3dbf1b | 9003 | Large | 2 | 3 | 28 | 4,385 | 4,556 | |
| bf3dbf1b | 9004 | Small | 3 | 8 | 42 | 4,856 | 7,136 | |
| aafa021b | 9005 | Small, and `vessels` | 6 | 22 | 125 | 11,311 | 8,482 | |
| aafa021b | 9006 | Large | 1 | 3 | 24 | 2,795 | 3,135 | |
| aafa021b | 9007 | Small | 3 | 11 | 55 | 7,200 | 8,825 | |
| bf96959d, the last fix | 9008, 9009 | Small | 3 | 6 | 27 | 3,830 | 5,109 | |

- **P29 is halo's.** A `verify` that has opened a run before a node is drained and shut down checked 2 more of 30 kept steps in 100 s, and was then ended. One that opens it afterwards takes 4 s for all.
  Its verdicts were right. `read_copies` began each step with the first listing, and so waited for the absent node anew. With bf96959d all 30 took 31 s, twice, and the flipped bit was still found.
- **P20, P35 and P41** are one event. The last run saved every step, at a steady 4.4 a second, and needed about 135 s of the check's 120. So the disks were counted while it still ran, and before a `forget`.

**Models and stored data.** All of these equal the reference, or the digest that the release had announced.

| What | Commit | How much |
| --- | --- | --- |
| Random models from seed 920,001, and tissues from 1,920,001, each with both compilers and four runs | aafa021b | 250 of each: 2,000 runs, of models with 17.2 million agent-updates in all |
| One rule with 28 forms aimed at W42: effects in indices, shifts, arguments, captures, `follow`, `rarely` and the object of a call. Its term has effects too, and its record has gaps, parts and fields listed out of order | 24fa1d31, aafa021b | Both compilers; singly, AVX2 and AVX-512 |
| The model that showed W42, the 13 earlier accidents, and random expressions | aafa021b | 2 new seeds of the last |
| For streaming: visible fields of odd sizes that are seldom or never written, an empty rule, self-links, terms that share a range, and mass deaths, on up to four threads | bf3dbf1b, aafa021b | 16 and 8 runs |
| `vessels`, and the slots' first model | aafa021b | 18 runs |
| Runs and archives that the three releases wrote anew: verified, exported, migrated and continued | 24fa1d31, aafa021b | 13 each time, at first with up to 2 million agents |

W42's mend has one cost: `auto [left, phase] = self->cycle` no longer compiles in a rule on lanes, since each field of one lane is a base of its own. *That accident was rewritten* with two variables.

**20,000 new schedules** ran at aafa021b: the seeds 920,001 to 921,000 of 20 families, with none of 1,000 nodes. A schedule ends at its first violation, so these ten had no later checks. None was mended, and no limit was changed.

| Seeds | The simulator says | What the replay shows | At e8c394ef |
| --- | --- | --- | --- |
| 110920585, 110920995, 600920140 | A shard stays long after the end | Each is a shard of an import that seems to have been stored twice, under two sets of names. [limits.md](../docs/limits.md) admits a spare set only after the loss of every manifest | Fail alike |
| 950920217 | An upload is left to the operator | Files of a submission that was never confirmed, after a power cut with an empty disk. It looks like X15 | Fails alike |
| 850920230 | A run cannot be resumed | It is refused because another run is active. A command had been given up 0.25 s before, while the coordinator's disk hung. Probably that took effect late, which the test does not allow for | Fails alike |
| 100120920866, 100950920535 | The run stalled in overtime | Runs that record every step save steadily, but 60 to 90 s apart | Fail alike |
| 100950920654 | The operator's commands did not end | With no fault, a step and its save take 4 s. Three rounds of drains took 200 to 340 s each, and the fourth had moved no cut after 360 s | Fails alike |
| 600920504 | A run long after the faults did not end in 36 s, where 16 s is usual | **Not explained** | Fails alike |
| 100120920083 | The run stalled in overtime | After three drains with deadlines, and with one disk called slow, nothing was stored for 500 s. Later saves came 165 and 286 s apart. **Not explained** | Passes |

**Not covered.** Real machines, Slurm, Python, and the new libraries (the integrator, Chaste's cells, retracting neurites, units and connectomes), which only their own tests check.
No fault was aimed at a sort, or at the inside of a streamed page. Streaming was forced on small kinds, and not tried under faults at the size at which it begins by itself. No log shows whether a commit was in fact sent again.

## What it does not show

- The seed decides the faults, not the scheduling, so a campaign does not replay. The simulation does.
- Hand-overs cannot be seen from outside. "Amid hand-overs" means in a run with a new layout every third step.
- The runs have a few thousand agents, and the disks are in memory. The network loses packets but delays none.
- Faults beyond the documented limits, and `halo cluster recover`, are left to the other tests.

## Fault tests that were changed

Each was read by someone who had not written the change.

| Change | As strict? |
| --- | --- |
| The vault's old-disk test uses `verify()` for the removed `audit()` | Yes. It asserts the same, and reads more |
| The vault's corruption test no longer asserts that a hook was called | Yes. The hook is gone, and the inventory is still checked |
| `test_clocks_need_not_agree` has its own clock shim in place of libfaketime | Yes. The skews are the same, the monotonic clock is skewed too, and it checks that the skew took hold |
| Variants of the tests on real processes moved behind `--long` | None was changed or lost, but a full check now needs `--long` |
| The simulation's audit counts a copy as harmed when an operation on it was made to fail | Yes. Only the new fault does that, and never to the last copy |
| The simulation calls the operator when a cluster waits for a destroyed machine | **No.** Any second fault excused the wait, even with the four or five witnesses that must go on. It now also needs three witnesses or fewer. 4,000 schedules pass with that, and 31 of them call the operator |
| The etcd rig waits until a member that it froze has stopped | Yes. The fault is surer to have struck, and one assertion was added |
| `frame_fuzz` and `keeper_fuzz` run one node, and not a cluster | Not comparable: they try 18 and 47 times as many inputs, in a smaller world. Their author showed that `frame` [finds both of its old bugs](fuzzing.md) again |
| The stepper's tests get their equal boxes from `first_layout` | Yes. The assertions are the same, and cases were added |

The simulation's later changes are reviewed in [its own entry](simulation.md#the-changes-to-the-test-reviewed).
This list was not complete: [a later review](fault-test-review.md) of the whole history found more.
