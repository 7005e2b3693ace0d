# U1 and U2: upgrades from a version that kept no entries

An independent tester of the operator's tools found both, with a build of 1c83617 beside the present one.

## U1: `recover` during an upgrade lost a confirmed run

**How it showed.** Two of five machines were down while 1c83617 confirmed a run. They got the new version first, and `recover` was given. The other three returned with their disks
untouched, and the run was gone, although its files were there.

**The cause.** A folder of 1c83617 lists its runs only in the witness's file. The recovered record has a higher ballot, and so replaced it. Entries were made only from the record that won.

**The fix.** A node that finds such a record writes its entries before its keeper starts (`cli/local/missing_entries.hpp`). The usual repair does the rest.
`test_old_saves.py` shows it with that version's own folders.

**What it costs.** A node that cannot write those entries does not start, and says why. A former witness has an old record, which is now merged too. 1c83617 remembers only the last 32 runs
that it forgot, so an earlier one that such a record lists came back, which was [U4](u3-u4-forgotten-before-an-upgrade.md). A submission that was never confirmed may return. Taking such runs for
forgotten lost as an option: a stale record looks the same, and it would delete a confirmed run.

## U2: an upgrade that was undone and made again gave stale answers

**How it showed.** The new version was started once, 1c83617 was put back and worked on, and the upgrade was repeated. A folder then showed and exported an earlier step, a cluster
answered no client, or a forgotten run returned.

**The cause.** 1c83617 keeps the fields that it does not know, and counts no change. So a newer record and a stale entry had equal version vectors. Only a record without a branch was taken for that version's.

**The fix.** Each commit notes its own number in `counted_version`. If a record's number is higher, another program has written it, and all its runs count as changed (`count_earlier_changes` in `cluster/branch.hpp`).
`RecordMerge.WhatAnEarlierVersionDidAfterAnUpgradeWasUndoneIsNewerThanTheEntries` shows it.

**What it costs.** One field. A record of 8f2c6a8 lacks it too, so its entries are written once more.

**More than 32 forgotten runs.** That fix left a gap, which its author noted: 1c83617 lists only the last 32 runs that it has forgotten, so earlier ones returned from their entries, without files.
Each commit now also lists its runs in `counted_runs`, which 1c83617 keeps. That version removes a run only to forget it, so one that is listed there and missing is forgotten. It costs up to ten bytes for each run.
`RecordMerge.ARunStaysForgottenThatAnEarlierVersionNoLongerLists` shows it. Before the first upgrade there is no such list, and U4's fix must infer what was forgotten. [One case remains](u3-u4-forgotten-before-an-upgrade.md#what-remains).

## `recover` beside machines with the earlier version

The same tester saw `recover` go on although the named machines answered, in an older protocol. They might have been at work, which made a second cluster. A refused greeting had looked like silence.
The network now tells the command of it, which holds its word back and says why (`test_other_releases.py`, with a stand-in for that version's greeting).
It costs availability: a named machine that runs another release must be updated or switched off, even if it is idle.

**One that only the nodes reach** was still taken for silent, as the author of that fix noted. A node's network now tells its keeper of such answers, and the keeper names those of the last 5 s
in each answer to the command, which treats them as its own. The nodes call the named machines throughout their 18 s of listening. The second test in that file shows it.
It costs one field, and the command waits up to 10 s after such a machine has been switched off. To let each candidate wait by itself lost as an option: one that does not reach the machine would go on.
