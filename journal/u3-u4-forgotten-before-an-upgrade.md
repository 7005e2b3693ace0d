# U3 and U4: runs that were forgotten long before an upgrade

1c83617 lists only the last 32 runs that it has forgotten. A node that was off for longer has traces of a run of which the record knows nothing. Two fixes took such traces for lost work.

## U3: its files made the cluster wait for an operator

**How it showed.** The [independent review of the tests](fault-test-review.md#a-later-review-from-b7b70b9-on-and-295ba6b) found it. A node returned after the upgrade with such a run's saved steps, and no client was answered until `halo cluster recover`.

**The cause.** Since 01f7ca0 the file of a saved step proves that a run was confirmed, and so that a record without it is behind. That holds only if the record lists every forgotten run.

**The fix.** The upgrade notes the record's epoch in `earlier_epoch`. A file of no later epoch is a stray: every node is heard, and then the cluster goes on. `test_old_saves.py` shows it.

**What it costs.** One field. The files stay on that node's disk. Entries do not carry the field, so if the record is lost as well, such files need the operator's `recover`.

## U4: its entry stopped the user's run

**How it showed.** An independent tester of [U1's fix](u1-u2-upgrades.md) found it. A witness went down during a run, which was forgotten, as were 33 more. At the upgrade that run returned as active, stopped the one that was going on, and became the latest.

**The cause.** The former witness wrote entries from its old record. Activations are numbered by position in each record of 1c83617, so those of two records cannot be compared, and the old one's was higher.

**The fix** has two parts.

- If the upgraded record's list of forgotten runs is full, its version is noted in `earlier_version`. An entry from an older record, of a run that this one lacks, is then passed over (`EntryReplicator::is_news`).
  An entry from a newer record still repairs it, which is U1's case. `Entries.OfAFormerWitnessBringBackNoRunThatWasForgottenBeforeTheUpgrade` shows both.
- If such a run is in the record all the same, because the old record won or the record was lost, it is stopped and put before all others (`demote_outlived_runs`).
  `RecordMerge.ARunThatOnlyAnOlderRecordOfAnEarlierVersionListsDisplacesNoOther` shows it.

Listing the run as forgotten lost as an option, since that deletes files on the strength of an inference.

**What it costs.** One field. After `recover` or the loss of the record, the run can be listed again, and must be forgotten again. A run that 1c83617 had itself lost, by going on from a stale record
with 32 forgotten runs until it had the higher version, is not brought back by the upgrade.

**What remains.** Another tester lost the record after an upgrade at which no run was listed. The forgotten run was then the newest of its kind, so it was not put back, and it stopped the user's run.
It could be put back whenever any run has been begun since the upgrade, or entries could carry `earlier_version`. Neither has been tried. A test in `RecordMerge` is expected to fail.
