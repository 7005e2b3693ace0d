# An attack on confirmed data, with real processes

**The problem.** [Entries](entries.md) had passed the simulation and the tests of their author. Someone who had written none of the code
listed the promises, read the code for ways to break them, and wrote a driver with real nodes, sockets and etcd. To repeat it, as root, in about 25 minutes:

    HALO_LONG=1 build/venv/bin/python -m pytest -n 8 -rP tests/system/test_record_{attacks,campaign}.py

## The promises

They are from the README, [faults.md](../docs/faults.md), [promises.md](../docs/promises.md) and [checkpoint-format.md](../docs/checkpoint-format.md).
`recorded_clients.py` notes every command and answer, and `confirmed_data.py` holds those against each promise.

| Promise | Check |
| --- | --- |
| A confirmed run returns once a holder of its entry answers | It is listed when all nodes have joined |
| No step that a client was told of is lost | The last saved step is no earlier than any from `watch`, `stop` or `status` |
| Kept steps stay, and so does a step at which a run ended and was not resumed | They are listed, and `verify` passes |
| Nodes delete only what a commit names | No kept step is recomputed at the end, unless a fault took the last copy of one of its pieces |
| The model and an imported state are not lost | They get back to two machines, if the faults left any copy |
| The history returns | A new watcher gets every row up to the last saved step |
| Steps come in order, once each, with the reference's bits | Every watcher's steps, digests, ledger and observables, against `halo reference` |
| A forgotten run stays forgotten, and frees the disks | It is not listed, and no node has its files |
| One run at most is active | In every status; and all nodes must form one cluster |
| Ids and names never repeat | No two submissions have one id, and no name of a file is seen with two trailers |
| A drained node may be wiped; a node with an old disk catches up; no fault ends a node | They are wiped, and every node must run and join |

## What it found

There are 21 aimed cases. Eight of them failed at first, for six causes; [bugs.md](bugs.md) has the remedies.

| Defect | Found by |
| --- | --- |
| **Two clusters for good.** With the cluster file's keepers replaced, two witnesses came back from snapshots beside three that had never stopped. Each side lacked the other's runs | Reading. The first form of the attack kept the keepers and passed, since every steward writes to those |
| A finished step was deleted when a third history of its run returned | Reading |
| An earlier resume undid a confirmed stop, whose step was then superseded | Reading |
| `status` told of step 725 while the entries were at step 20, to which a lost record then took the run | Reading |
| The only newer entry was overwritten by an older one, while it gave `EACCES` | Reading |
| Runs with a lost import kept other runs' kept steps from ever being recomputed | Seed 15 of the campaign |

These failed to do harm: `recover` on both sides of a partition, with and without records; a record from the middle of an upload; a forgotten run whose every
witness was replaced; one sound entry among damaged ones; entries as the only sign of the founding; and a rotten copy of an import before a drain.

## The campaign

Each seed has three episodes on two to eight nodes, under a load of submissions, imports, stops, resumes, forgets and watchers. In an episode every running node loses
its record or gets an older one, up to three times. Most lose their whole disks too, while others are killed, paused or cut off, and return late.
The operator drains nodes, gives `recover` when it is needed and when it is not, and forgets half of the time to delete a returning node's record.

At f48454e, with the six defects mended, all 21 aimed cases and seeds 1 to 16 pass. The campaign's counts:

| Faults, by node | | Confirmed to clients | | Checked | |
| --- | --- | --- | --- | --- | --- |
| Killed | 565 | Submissions | 268 | Runs, at an episode's end | 253 |
| Old record, or none | 70, 127 | Stops, resumes | 311, 251 | Kept steps verified | 1,739 |
| Old disk, or empty | 139, 148 | Forgets | 207 | Steps that watchers saw | 110,514 |
| Late: killed, paused, cut off | 60, 39, 34 | Drains, `recover` | 37, 122 | Names of files | 76,434 |

In 30 more checks a fault had destroyed every copy of a run's model or of part of its import. Such a run must still be listed, at its last announced step.

## Wrong guesses, and limits

- *The random campaign would find what reading had found.* In 20 schedules before the mends it reported none of those five. They need a particular order of histories. Keep both kinds.
- Two schedules ended in an error of the driver, when a folder or a process vanished while it was being listed. Both listings are mended, and no check changed.
- In several schedules some nodes never joined, which the campaign then excused after `recover --gone`. In the two that were examined, the nodes had died while paused:
  they were stopped when the shell that had started the campaign ended, and a stopped `sleep` gets SIGHUP there too. The excuse hid their deaths, and is gone. Use `setsid` for a campaign in the background.
- The seed decides the draws but not the timing, so a failure may not repeat. A failed test keeps its logs and `clients.jsonl`.
- Not tried here: the loss of unsynced writes, which only the simulator can cause; a record with no room for a run that returns; and more than eight nodes.

## A second review, at c4da365

Someone else, who had written neither the engine nor the attack, read the engine's changes since f48454e and repeated the attack with seeds 17 to 28.
**No confirmed data was lost, and no client saw a step twice.** One change has a defect, and two seeds failed.

### The changes

| Change | Suspected | Found |
| --- | --- | --- |
| 94c494f: a run whose gap meets an obstacle goes to the back of the queue | It makes all the run's gaps due at one time, and a tie goes to the earliest step | **A defect, still open.** A run loses its import and kept steps 100 to 500 and 700. Steps 100 to 400 are then tried in turn for ever, and 700, which needs only 600, never is. `test_kept_steps_that_cannot_be_recomputed…` fails, and passes with that commit undone. Gaps of one run must keep their order in the queue |
| 549e152, 2c983d6, and their merge in `RunJob`: a recovery may start from a waypoint | Rows of the ledger told twice or never; a waypoint that cannot be read; a last saved step that is lost behind a waypoint | None. `test_waypoints.py` kills a joiner in seven circumstances, and all pass. The merge keeps the conditions of both sides |
| f74d3a3: the save just written counts against the disks' room | A save deleted too soon | None, by reading. It can only drop the save before the last, which is not promised |
| 4882063: the balancer's part in `Epoch` and `Steering` | | None, by reading. It touches neither the record nor the saves |

A last saved step that is lost behind a waypoint is no longer recomputed at once. If it is a kept one, it returns when the cluster is idle.

### The attack

All 21 aimed cases passed, and 10 of the 12 seeds. Each ran once. The eleven seeds that ran to their end had 148 submissions, 73 uses of `recover`, 411 kills,
138 old or lost records and 229 old or empty disks. Of the kept steps 677 were verified, and watchers saw 50,693 steps.

In both failures the cluster waited and named the disks that it lacked, as [faults.md](../docs/faults.md#when-the-cluster-waits) says. The campaign's operator does not read that.

| Seed | Failure | Cause | The data |
| --- | --- | --- | --- |
| 18 | No node joins | The campaign heals the network, and only later deletes the records of nodes that were declared gone. In the 4 s between, the two sides had met, and those nodes were three of the five witnesses. Nobody then gave `recover` | The campaign went on through all its episodes, with no other violation |
| 22 | `recover` does not end | A partition does not cover nodes that are added later. So a witness that was cut off, and declared gone, gave its record to two wiped witnesses. The operator took it that no record was left, and did not name those two | We started a copy of its disks, and named them. The one run that was not forgotten returned at its last step, and its 12 kept steps verified. `test_recover_asks_for_the_empty_disks…` plays the case |

**The campaign was wrong in both.** The nodes' logs agree. In seed 18 the three nodes were witnesses within a second of the network healing, and were wiped 4 s later.
In seed 22 the node that was cut off logged both `recover` commands, and became a witness beside the two newcomers.

The operator now deletes the records of nodes that are cut off before it heals the network, and a partition covers later nodes. It still does not name empty disks
when it has reason to think that no record is left, since faults.md does not ask that. No check, limit or draw changed. Seeds 18 to 22 then passed, each run once.

Seed 18 also shows a trap for operators. Deleting `keeper/` is right *before* a machine returns. Once it has rejoined, that can stop the cluster until `recover` is given. faults.md now warns of it.

## A third review, at f2b8866

By someone who had written neither the engine nor the earlier attacks. **A confirmed import can be lost, and with it the whole run.** No client got wrong bits, or a step twice.

### The loss

`test_recover_on_the_side_of_an_imports_holders_does_not_delete_it` touches no disk and no record:

1. Two of five nodes take the pieces of an import. Their disks become slow, and they die before they have synced the commit or the entry.
2. The other three confirm the submission, although no node that they can reach has the import.
3. The two return behind a partition, and `recover` is given there. Their record lists the run as an upload. The next submission abandons that, and they delete its files.
4. The sides meet. The run returns as active, with no step and no import.

[faults.md](../docs/metadata.md) lists that `recover` as survived. The same happens with old records, and with holders that stay up but refuse the entry
(`test_holders_that_miss_the_entry…`). In that last case the run keeps its saves, and loses only the import.

**The cause.** Only its own entry keeps a node from obeying an order to delete an abandoned upload. So `Reception::confirm_submission` wants each piece of an import to have a holder with the entry.
But it skips a piece that no member holds, and skips them all once the run has saved a step, which takes a small run 0.1 s. [entries.md](entries.md#what-remains) knew that
such a holder "has a copy without an entry". It missed that the copy is then deleted.

| Remedy, not built | |
| --- | --- |
| Take both exceptions out of `confirm_submission` | The client waits for the holders. But `status` and `watch` still tell of the run and its steps |
| Never abandon an upload that was begun on an earlier branch | It closes every case here, since a record that goes back begins a new branch. An upload that a power cut interrupted would stay until `halo forget` |

### A smaller defect

While the last step's entry is on one disk, `halo status` shows a stopped run as stopped at the step before: 15, where it had stopped at 20. That step is later deleted.
`halo stop` rightly waits, and `live_status` guards against this only for a run that is done. The test is `test_status_does_not_show_a_run_as_stopped…`.

### What held

| Attack, in `test_lost_holders.py` and `test_replaced_saves.py` | |
| --- | --- |
| Three holders of a whole copy take 9 s for each entry. Just after a step is shown, the other two disks and all records are lost. Also with a new coordinator | Every step that was shown returned, with no recomputing. With `awaits_holders` switched off, both cases lose steps |
| Eight coordinators in turn lose their power, record and entries, and leave their connections open | `status` never went back |
| Seven kept steps are hopeless. The import returns, and the other disks go back while the steps are being recomputed | All were recomputed |
| Disks that hold two saves and a half; six power cuts, each with old records and one node's files lost | No step was recomputed |
| An import of three parts loses a disk during the upload, and another's pieces just after it is confirmed | The reference's digest. The test's first form waited for a piece that its victim never got, and caused no fault |

The 23 earlier attacks and seeds 41 to 48 passed, each run once. The seeds had 115 submissions, 58 uses of `recover`, 274 kills, 110 old or lost records and 132 old or empty disks.
Of the kept steps 944 were verified, and watchers saw 68,913 steps. The campaign cannot be expected to find the loss: it has no slow disk, and takes its snapshots at no particular moment.

### Claims that are untrue

| Where | Claim | |
| --- | --- | --- |
| faults.md, README | Both sides of a `recover` "become one cluster, with the runs of both"; only the loss of every copy loses an import; promise 5 | The loss above |
| faults.md | "So survivors that have a whole copy have its entry too" | The exceptions follow in the next paragraph, which does not say what they can cost |
| README | "Not survived: the loss of every node's disk" | faults.md is right: of every disk *that has the entry*, which may be only two |
| README | A save "needs as much memory again" | No longer: it makes no copy of the state |
| semantics.md, commands.md, [plain-build.md](plain-build.md) | Loose pragmas, attributes and changes of the rounding mode are refused or left out; a `target` attribute "does not loosen arithmetic" | [Seven routes](fault-test-review.md#routes-into-the-plain-build) |

Neither faults.md nor the README still excludes the loss of the witnesses' records, a stale `recover`, witnesses on one machine, an old disk beside a wiped witness, or an unreadable copy.

### How the loss was mended

We first built the second remedy: an upload of an earlier branch is never abandoned. The attacks passed, but five of the simulation's campaigns failed, since the files of
every interrupted upload then stayed for good. It also left a hole: the earlier branch may itself go on elsewhere, and abandon the upload there.

So the first remedy is used, with its gap closed. A submission is confirmed only when each piece of its model and its import has a holder with the entry, whether or not that holder is there.
And **the run takes no step before then**, so a saved step proves that the test was passed, and no client hears of steps earlier. If every holder of a piece is lost or refuses the entry first, `halo submit` waits, and says why.
The client gives a lost model again.

`status` now shows a run as active while the step at which it stopped is not durable. The README's two claims are corrected, and the routes into the plain build [are closed](plain-build.md).

## A fourth review, at 55a3afd

By someone who had written neither the engine, the mend nor the earlier attacks. The mend closes the case that was reported.
**A confirmed import can still be lost, and with it the whole run. There is one new wait without end.** No client got wrong bits, or a step twice.

The earlier attacks now end early, since their submissions are not confirmed. In those of `test_abandoned_uploads.py` they are.
Two of five nodes hold an import, and a stale side of two nodes abandons it as an upload.

| The two holders | Then | The import |
| --- | --- | --- |
| Both die before the entry, and return for it | | Stays. The client waited for them |
| One dies before the entry | The cluster runs for 20 s. The other's disk stays, or is lost | Stays, since a third copy was made |
| One refuses the entry | The other's disk stays | Stays, but the stale side deletes one of the two copies |
| One refuses the entry | The cluster runs for 20 s. The other's disk is lost | **Lost.** The saves stay |
| One dies before the entry | The power fails just after the confirmation, and the other's disk is lost. No record is put back | **Lost, with the run**, which is active and has no step |
| Both have the entry | Both disks go back to the upload, when they had the import | **Lost.** The saves stay |

### The losses

In each, the faults leave a sound copy, and its holder deletes it. In the first two, only one disk is lost.

**The cause of those two.** `guards_submitted_files` wants *one* holder with the entry, so the import is as safe as one disk. The repairer counts a copy
whose holder lacks the entry, and so makes no other for as long as that holder is there.

No rule about confirming can mend the third. Disks a little older would have had no copy at all, so it may be fair to exclude it, but faults.md does not.

| Remedy, not built | |
| --- | --- |
| Count a copy of a model or an import only if its holder has the entry: to confirm, to begin, to repair and to drain | It should mend the first two, and the first wait below. Where too few disks take entries, fewer copies must do, as they do today |
| Never abandon an upload of an earlier branch, as well | It should mend all three as they are played here, at the [cost that was found](#how-the-loss-was-mended) |

### The waits

| | Test | |
| --- | --- | --- |
| Both holders of an import take no entries, beside three sound machines | `test_a_run_begins_though…`, `ItGoesOnThoughTheHoldersOfItsImportTakeNone` | **New.** The run never begins, `halo submit` never ends, and the cluster takes no other run. Before the mend it went on. The copies can be read, but nobody copies them. A model escapes, since it gets a third copy |
| The model loses every copy twice while its client waits | `ItsClientGivesTheModelAgainEachTimeItIsLost` | The client gives it only once, since `Prepare.supplied` lists the run from then on. Another `halo submit` should end the wait, and the message says so |

faults.md says that a disk which takes no entries holds up no run, "since a run would wait for those for ever". That is no longer true of a submission.
Its new sentence on submissions stands in the list of files that stay longer, where it does not belong.

### What held, and a wrong guess

Seeds 51 to 54 passed, each run once. They had 61 submissions, 26 uses of `recover`, 140 kills, 49 old or lost records and 69 old or empty disks.
Of the kept steps 217 were verified, and watchers saw 20,439 steps. Four cases of `EntriesOfASubmission` pass, and each fails with the mend undone.

*A stale side deletes at once.* At first the attacks let the sides meet within a second of the abandoning, and two of the three losses passed, since no order to delete had been obeyed yet.
They now wait for 10 s. The attacks in `test_lost_holders.py` have no such wait.

68da980 changed when an import of several parts is struck, and is sound. The first form waited for a piece that its victim never got. In both cases of the new form the victim held
the first part when it lost its disk, the second was under way, and nothing was confirmed. No check or limit changed. The test does not itself assert that the victim holds a piece.

### Both remedies are needed

The fourth review showed that one holder with the entry is too few, and that no rule about confirming helps if both holders' disks go back. So an upload that an earlier branch began is now never
abandoned either (`Record::inherited_uploads`). Its files stay until `halo forget` names it; the log gives its id. A copy of an import on a disk that takes no entries is made again elsewhere, which ends the new hang,
and a waiting client gives the model as often as it is lost.

**This changed the simulation, and that has had no reviewer.** It demanded that such files vanish unasked, which cannot be told from the deletion that lost the import. Its operator now forgets exactly those
uploads, and the check that no needless file is left, with its deadline, is the same.

## A fifth review, at 515ecaa

By someone who had written neither the engine nor the earlier attacks. **A confirmed import can still be lost, and with it the whole run.** No client got wrong bits, and no new hang was found.

The mend keeps a *later* branch from abandoning an upload. The branch on which the upload *began* may still do so, while a later one confirms it. [That hole was known](#how-the-loss-was-mended), but had no test.
In `test_inherited_uploads.py`, the two holders of an import and a third node are cut off with the client. They are told to `recover`, and confirm the run. Three witnesses go on, and admit another run.
The three that were cut off then return without `keeper/`, as faults.md asks: the holders first, and then the third, which has the entry.

| After the confirmation | The majority founded a new store | It kept its store |
| --- | --- | --- |
| No disk is touched | The import stays | Stays |
| One holder refuses the entry. After 20 s the other's disk is lost | Stays | Stays, by the new third copy |
| One holder had died before the entry. The side loses its power at once, and the other's disk is lost | Stays. A third copy had been made in this try | **Lost, with the run**, which waits for ever at step 0 |
| Both holders' disks go back to the upload | Stays | **Lost.** The saves stay |

In both losses the faults leave a sound copy, and its holder deletes it on the majority's order. The first takes only one disk. faults.md says that both sides of a `recover` become one cluster, with the runs of both.

| Remedy, not built | |
| --- | --- |
| Only the branch that gave an id out may make a run of it. A client whose upload is inherited stores its files again, under a new id | One branch then decides between a run and an abandoned upload, so no two can disagree. It should mend both. A client must read its input again, or be refused |
| Confirm only when *two* holders of each piece have the entry | It should mend only the first |
| Abandon no upload unasked | It mends both, but every client that dies leaves files |

*A wrong guess.* The first form of these attacks passed. A cluster that begins with two keepers has one etcd member, which lay on a holder, so the majority began a new branch too.
Nor had it abandoned anything before the holders returned. The attacks now play both kinds of store, and assert which one they got.

### What held

- After a power cut during an upload, the log names its id, and `halo forget --run N` frees every file, also after a further restart. The log named it 60 s after the next run had ended, and after 360 s on an idle cluster.
- With five of seven disks refusing entries, an import got copies on the two sound ones, and no others.
- Seeds 61 to 63 passed, each run once. They had 51 confirmed submissions, 21 uses of `recover`, 119 kills, 40 old or lost records and 62 old or empty disks.
  Of the kept steps 155 were verified, and watchers saw 14,240 steps.

### Smaller things, by reading

- Each copy of an import on a disk that takes no entries raises the number wanted by one, even if the new copy can only go to another such disk. If all disks refuse entries, the import spreads to every machine, and nothing takes those copies back.
- A client whose inherited upload was dropped is told that its files "are deleted". They stay.
- The log advises `halo forget` for an upload that another side may have confirmed. That forgets the run there too when the sides meet, and the advice does not say so.

The first remedy has since been built, and the last two of these are mended: see [L4](bugs/l4-recover-beside-living-machines.md).
