# U3 and U4: runs that were forgotten long before an upgrade

1c83617 lists only the last 32 runs that it has forgotten. A node that was off for longer has traces of a run of which the record knows nothing. Two fixes took such traces for lost work.

## U3: its files made the cluster wait for an operator

**How it showed.** The [independent review of the tests](../fault-test-review.md#a-later-review-from-b7b70b9-on-and-295ba6b) found it. A node returned after the upgrade with such a run's saved steps, and no client was answered until `halo cluster recover`.

**The cause.** Since 01f7ca0 the file of a saved step proves that a run was confirmed, and so that a record without it is behind. That holds only if the record lists every forgotten run.

**The fix.** The upgrade notes the record's epoch in `earlier_epoch`. A file of no later epoch is a stray: every node is heard, and then the cluster goes on. `test_old_saves.py` shows it.

**What it costs.** One field. The files stay on that node's disk.

**What stays open.** An independent tester upgraded by way of 8f2c6a8, which notes no such epoch, and the cluster waited as before. To note it at the second upgrade would also excuse the files of a confirmed run
that 8f2c6a8's record lacks, and a wait is the lesser harm. `Entries.TheFilesOfARunThatWasForgottenBeforeTwoUpgradesNeedNoOperator` shows it, and is expected to fail.

## U4: its entry stopped the user's run

**How it showed.** An independent tester of [U1's fix](u1-u2-upgrades.md) found it. A witness went down during a run, which was forgotten, as were 33 more. At the upgrade that run returned as active, stopped the one that was going on, and became the latest.

**The cause.** The former witness wrote entries from its old record. Activations are numbered by position in each record of 1c83617, so those of two records cannot be compared, and the old one's was higher.

**The fix** has two parts.

- If the upgraded record's list of forgotten runs is full, its version is noted in `earlier_version`. An entry from an older record, of a run that this one lacks, is then passed over (`EntryReplicator::is_news`).
  An entry from a newer record still repairs it, which is U1's case. `Entries.OfAFormerWitnessBringBackNoRunThatWasForgottenBeforeTheUpgrade` shows both.
- If such a run is in the record all the same, because the old record won or the record was lost, it is stopped and put before all others (`demote_outlived_runs`).
  `RecordMerge.ARunThatOnlyAnOlderRecordOfAnEarlierVersionListsDisplacesNoOther` shows it.

Listing the run as forgotten lost as an option, since that deletes files on the strength of an inference.

**What it costs.** One field. A run that 1c83617 had itself lost, by going on from a stale record
with 32 forgotten runs until it had the higher version, is not brought back by the upgrade.

## U4 again: the record is lost after the upgrade

**How it showed.** An independent tester of that fix lost the record after an upgrade at which no run was listed. The forgotten run returned as active, and stopped the user's run.

**The cause.** Only the record had `earlier_version`. And the run was put back only if another run came from a newer record of 1c83617.

**The fix.** The entry that lists the forgotten runs carries what the upgraded record knew: its version, its epoch, and the runs that it still had (`earlier_runs`).

| A run that only an older record of 1c83617 lists | What happens |
| --- | --- |
| Is in `earlier_runs` | It was not forgotten. Any entry of it is taken, and its saved steps make the cluster wait for one |
| Is not in the record | Its entry is passed over, also by a record that is rebuilt, and its files need no operator. If a client knows of the run, it is taken after all |
| Is in the record | It is stopped and put first, unless a user has resumed it. For one that has stepped since, see below |

Without the list, a run that was begun after the upgrade still counts as later than all that nobody has resumed since.

The first attempt judged a node's files as it joined, before the list had been merged, and so took them for proof of a confirmed run. The tester's script showed that. They are now judged after the repair.

**Tests.** `ForgottenBeforeAnUpgrade`, `Entries.NorOnceTheUpgradedRecordIsLost`, and `RecordMerge.ARunThatWasForgottenBeforeAnUpgradeDisplacesNoRunThatWasBegunAfterIt`.
The first replaces a test that could not be met: its record had never forgotten a run, so it demanded that a lost run stay lost.

**What it costs.** One field in the record and three in that entry, with some 12 bytes for each run that was listed at the upgrade, for ever. The entry is sent to every node whenever a run is forgotten.
A run that 1c83617 had itself lost, as above, no longer returns by the loss of the record either, unless a client knows of it. Its files and entry stay.

| Option that lost | Why |
| --- | --- |
| Carry only the version | If a kept run's newer entry were damaged, its old one would be passed over, and a confirmed run lost |
| Stop every old run once a run has been begun since the upgrade | In U1's case the run that was truly at work would return stopped |
| Carry the highest id of 1c83617 | A stale record gives the same serial numbers out again, so it proves no more than the version |

## That fix stopped and lost confirmed runs

**How it showed.** An independent tester of it gave `recover` under 1c83617, and upgraded. When the named machines returned, the user's run was stopped.
If the recovered machines had lost their record, runs that the upgraded cluster had listed vanished for good. And a run that 1c83617 took while the upgrade of a rebuilt record was undone did not stay the latest.

**The cause.** Of two lists only the one with the higher version counted. But after a `recover` the record that goes on may have the lower one, and a rebuilt record counts from 1 again.

**The fix.**

- `earlier_runs` has every run of 1c83617 that any record has had since the upgrade, however many were forgotten, and lists are united. The list that is made from a witness's file names no run, as that file may be stale.
- One part is undone. A run that has stepped since the upgrade is no longer stopped for its version alone, but only for a run that was begun since, or for one of a newer record that has stepped too.
- When an upgrade is made again, the record's version counts on from the highest that it knows (`version_on_earlier_line`).

**Tests.** `RecoveredBeforeAnUpgrade`, and `ForgottenBeforeAnUpgrade.ARunThatIsBegunWhileTheUpgradeOfARebuiltRecordIsUndoneStaysTheLatest`.

A further independent tester had the second rule stop the user's run where no run had been forgotten at all. It now needs a record that has dropped ids, as U4 does: `AlsoIfTheirRunHasSteppedAndFewRunsWereForgotten`.
With 32 forgotten runs the two cases look alike, and the user's run can still be the one that is stopped.

**What it costs.** Every upgraded cluster has the list. A forgotten run that a former witness's record has brought back goes on if it has stepped, unless there is such other work.

## What remains

A run that a record already lists is never taken from it on this inference. So if the former witness's record wins, or its entries come before any newer list, the forgotten run stays until it is forgotten again.
`ForgottenBeforeAnUpgrade.NorDoesItStayInARecordThatHasGoneBack` shows that, and is expected to fail.
An independent tester of the operator's tools found another way there: the record is lost just at an upgrade from 227b633, whose entries have no `earlier_version`, and the former witness returns later.
`NorDoesItReturnToARecordThatIsRebuiltFromEntriesOf227b633` is expected to fail too.

No safe fix is possible. Take record B, which lists run X, and record A, which has a higher version and 32 forgotten runs, and knows nothing of X.

1. A descends from B. X was forgotten, and then 32 more.
2. The machines of B went on from a stale record, as 1c83617 could, and confirmed X. Those of A had given its serial number to another run, forgotten that, and then 32 more.

1c83617 keeps no ancestry of its records, so both leave the same two records, and in both X's files are on the machines of B only. To remove X is right in the first case, and loses a confirmed run in the second,
which the cluster may have listed a moment before.

## Runs with no order

**How it showed.** The developer of the last fix noted it. For the same reason the runs of B that have not stepped since the upgrade are put before those of A, although after a `recover` they are the later.
And a forgotten run that had returned and stepped was the latest. Commands without `--run` then meant the wrong run.

**The fix.** They are refused, [as for two sides that have both taken runs](w36-latest-run-after-a-repair.md#where-nothing-orders-the-runs), if nobody has begun or resumed the last run since the upgrade,
and another run comes from another record of 1c83617 (`may_be_later_before_upgrade` in `cluster/run_order.cpp`).

**Tests.** `RecoveredBeforeAnUpgrade.NoRunOfTheOtherMachinesPassesForTheLatest`, and in `ForgottenBeforeAnUpgrade`, `ARunThatHasReturnedAndSteppedDoesNotPassForTheLatest` and `AFormerWitnessCastsNoDoubtOnTheLatestRun`.

**What it costs.** No field. A run of B that was active is still stopped, and says why. One case is left out, since a cluster that never lost its record can meet it: the upgrade noted no `earlier_version`,
32 runs have been forgotten, and the other run is of the older record. The newer record's last run is then the latest, as before.
To refuse there would refuse after every such return of a former witness. `RecoveredBeforeAnUpgrade.NorDoesOneIfTheUpgradeNotedNothing` shows it, and is expected to fail.

The keepers' generation lost as an option. The machines that were named to `recover` may have gone on and taken runs later, so it would not order the runs either.
