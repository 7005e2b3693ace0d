# L3: copies that were counted and were not there, or were there and were given up

A review of 1c83617 showed the first three on real processes, and found the others by reading. All six showed in the tests below, before their fixes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| For 8 s `status` counted a copy on a disk that had come back empty. Replacing disks in turn on its word lost an import | The coordinator believes in a copy that has just been synced until an inventory shows it, and knew its holder only by name | The belief is tied to the holder's enrolment, and ends once the holder has listed the copy. A holder that joined after the copy was ordered gets none | `ReplacedDisk` |
| A disk that damaged all that it got was given the new copy every time | Placement knew nothing of the loss, and goes by the order of the nodes | A node that lists an unreadable copy is a last resort, for repairs and for saves. The damaged file is the memory, so it outlives restarts and coordinators. A node from which a repaired copy has vanished is a last resort for that piece | `BadDisk` |
| `resume --nodes 1` waited for ever | Of two files with one name it kept the first, which might be the damaged one | Before folders are joined, copies that differ are replaced by a sound one, which the record's seal identifies | `test_counted_copies.py` |
| A drained node that was restarted took copies and a witness's seat again, although it might be wiped at any time | Only the process knew that it was leaving | It syncs a file `drained` before it reports that it is released, and starts as a leaver if that is there | `DrainedCopies`, `test_counted_copies.py` |
| Two copies that were damaged in different places counted as lost | Neither was listed, so nobody asked for them. And a reader took an entry only whole | The repairer has such a piece copied from its damaged holders, and a run waits for that. Readers splice an entry or an index that is damaged everywhere (`checkpoint/splice.hpp`) | `DamagedCopies`, `CountedCopies` |
| `verify` passed a copy that had rotted beneath the page cache, and so did the scrubber if the damage was in the index | The file was dropped from the cache only after its index had been read, only for reads with no digest, and never in a local folder | It is dropped before its index is read, with which every reading begins | `CountedCopies`, `test_counted_copies.py` |

## What it costs

- A restart no longer puts a drained node back into service, nor calls a drain off. The operator removes the file, or wipes the folder. `halo resume` of a local run removes it.
- A node with a damaged copy sends its saves to other machines until that file is deleted, with its step or by hand. A damaged file is replaced in place only if no other machine can take the copy.
- A restore reads small pieces from the disk that it might have found in the cache. Large ones always went past it.
- `resume` with fewer nodes reads every copy once.
- Vaults have one more kind of read, which gives bytes unchecked. Only the splicing uses it, and it checks what it makes.

## Options that lost

| | |
| --- | --- |
| Keep all drained nodes in the record | A wiped machine would stay shut out under its old name, and need a new command. It lists only those that lack the file: see below |
| Wait with the drain until the file is written | A failing disk is the usual reason for a drain, which would then never end |
| Have the node read the file through its disk's queue | It then joins later on a slow disk, and its keeper starts before it knows. So the file is looked for before the node is made |

## An independent attack

Of 23 variants, seven broke, in three ways. None gave a wrong answer or deleted anything.

| | Now |
| --- | --- |
| A reader of a local folder passed over a copy that was cut short, although the only other was damaged | It is read too, when at most one copy is whole |
| Runs of zeros that met, one in each copy, were one stretch | Zeros are first filled from the other copy |
| Eight wrong bytes, in turn in each copy, were too many stretches | Entries below 128 KiB get twelve |

## A drain that the disk does not take

A node that was drained while its disk hung or took no writes was in service again after a restart, and might then be wiped with copies on it.
The record now lists such a node, and only such a one, before the drain returns (`upkeep/unmarked_drains.hpp`). Whenever it joins it is asked to leave, and tries
to write its file again. It is taken off the list when it has, or when a folder that had entries comes back with none, and with no copies. So the operator's two ways
to end a drain still work, and no command is new. `UnmarkedDrain` and `test_counted_copies.py` show it.

It costs two commits for such a drain, and two fields in a heartbeat. A disk that never took an entry cannot be told from a wiped one, so its node
comes back drained, until its file is removed.

An independent attack found three ways to bring such a node back into service. A disk that had lost only its entries was taken for wiped, which is mended.
The other two are the next section's.

## A drain that the record forgot

That attack found that the list was lost with the record, and that the keepers, who never saw it, seated such a node again before it had reached the coordinator.
A test of the fix found a third: a record that went back brought an ended drain back, and took a node out of service.

| Cause | Fix |
| --- | --- |
| No entry had the list | It is in the entry of the forgotten runs, from which a record is repaired before anything is given to a node. `drain` returns only when two machines that stay have synced it, and says so while it waits |
| A list of names cannot be merged: a missing name may be an ended drain or an unknown one | Each drain has a random id, and the ids of ended ones are kept (`cluster/drain_list.hpp`). A list by names is converted when it is read |
| The steward knew a leaver only by its own word | Each anchor carries the listed addresses, and the steward takes them for leavers. So this is agreed in the same write as the list |

`DrainWithoutMark` shows all three with the keepers' real protocol, and `test_counted_copies.py` the first on real processes.

It costs some 25 bytes for ever for each such drain, in the record and in each node's list of entries. Such a drain waits if fewer than two of the other machines' disks take writes.
A wiped node at a listed address gets a seat only after it has reached the coordinator. The record, the entry and the keepers' state each have a new field.

| Option that lost | |
| --- | --- |
| No restarted node gets a seat before it has reached the coordinator | Seats are needed to have a coordinator at all |
| Bar the listed addresses always | After `recover` has left one machine, a second needs a seat before it may use the store, and a wiped node would wait for ever. So the bar is lifted there. The coordinator still gives the node no copies |

## An old disk with the file `drained`

Seed 953800348 of the simulation once waited for ever. A machine was drained, wiped and used again, and then got back a disk from the time of the drain. So it left service,
and the operator's next drain was rightly refused for lack of machines. That seed now takes another course.

The node is right to leave. It has seen a disk with the file, then an empty one, then the first again. A drained machine that was once started before its disk was mounted sees
just the same, and its operator still means to wipe it. If the cluster overruled the file, that would lose copies, where obeying it costs a machine until the operator acts, as a
machine that breaks does. `DrainedCopies.ADrainedDiskThatWasAwayIsStillDrained` holds this. The cause of the wait was that the simulation's operator never did what the node's log asks.
It now removes the file and restarts the node, a minute after an old disk has brought it to a machine that it has in service.

## A disk that goes back to before its drain

The author of the fixes above noted the first of these, and an independent tester of the operator's tools read the other two. `test_lasting_drains.py` shows each.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A drained node with an older disk was in service again | That looked like a folder from which the operator had removed the file | [An id for each folder](#an-id-for-each-folder), after a first fix was undone |
| After `recover` had rebuilt the record, wiping a drained node made the cluster wait | Any node that answered could stand in as a witness | A drained node says so, and stands in only if no other answers |
| systemd restarted a drained node whose folder was removed, which put it into service | The node ended, but the unit restarts every end | It ends with code 3, which the unit exempts |

**The attempt that was undone** (fba0ccb) listed every drain. The node synced a receipt beside its mark, and a drain ended when it came back with the receipt and no mark, or wiped.
That held against old disks, but an independent tester broke it three times in plain use. A local run that shrank and grew after a drain kept a node drained for good, and saved one copy for two.
A folder that was emptied under a running node no longer ended its drain. And a node that took a retired node's name was drained unasked, even as one of the last two. These were worse than the bug,
which needs an old disk. The first and the last are now tests.

That tester also saw a run with `--nodes 4`, stopped with `--now` before its first save, wait for four nodes after one was drained. This breaks no promise: the option waits for that many before the first step,
and with no saved step that is the next. `watch` says "waiting for 4 nodes". The run holds no result, so it can be stopped and submitted with `--nodes 3`. The same file tests that.

## An id for each folder

Three faults were left, which the author of the list and an independent tester of the operator's tools had found. A drained node was in service again with an older disk, and so was one without its mark under
another name. A node that took such a node's name was drained unasked. The cause was that a drain was known by a name, or by a file that the operator may remove.

A folder now has a random id from its first start. A drain syncs the mark and then gives the folder a new id, and the cluster lists the old one as retired (`node/folder_id.hpp`). Nothing has to
find out that a drain has ended, which is where fba0ccb went wrong: a wiped folder and one whose mark was removed simply have other ids. The mark holds the old id, so a restart in mid-drain does not lose it.

Machines that are made from one image share an id. So an id is retired under one name, and holds under any name only while its folder lacks the mark, and only if no other member had it.
The list by names stays for that case, for folders with no sound id, and for earlier records.

`LastingDrain`, `DrainedCopies.ADrainThatARestartInterrupted*` and three tests in `test_lasting_drains.py` failed before. The simulation's operator now also removes a mark that a node has written because of an old disk.

It costs one small write at a folder's first start, and for each drain another, a commit, and 8 bytes for ever in the record and in each node's list of entries. An unmarked drain whose folder never
returns stays open, at some 30 bytes. A node that was put back into service leaves it again if its disk goes back to before the drain. The heartbeat and the list have new fields.

| Option that lost | |
| --- | --- |
| Retire an id under every name | After one drain, every machine from the same image would come up drained |
| Write the first id through the disk's queue | On a slow disk it held up the first entry (`Entries.AreOnEveryNodeWhenAStepIsAnnounced`). So it is written before the node is made |
| End a drain when its name is in service again | A machine that is started before its disk is mounted would end it |

An independent attack found that this made any drain found a cluster that had no run, so that re-imaged keepers could split off for good. Nothing is retired now until the first submission:
`test_a_drain_does_not_found_a_cluster_that_has_no_run`.

## The keepers learn the ids

The author of the fixes above noted that a drained node without its mark could still get a witness's seat: at a new address, with a disk that had gone back, or as the second machine after
`recover`. If it was then wiped, the cluster could be left waiting for `recover`. The cause was that the keepers knew only the addresses of the open drains.

Each anchor now also carries the retired ids, each hashed with its name, and the ids of the open drains. A node tells the steward its own two values, and counts as leaving if one is listed. That is
the coordinator's own rule. A wiped folder has another id, so this bar need not be lifted for a second machine, as that of the addresses is.

But a second machine without a seat never reaches the coordinator. It would wait with no word of its drain, and have no file that the operator could remove. So the steward tells such a node,
and only such a one, to leave. It writes its mark, and is then like any drained node. Four tests of `DrainWithoutMark` failed before.

It costs 8 more bytes for each drain in each anchor, and 16 in a witness's answer. The keepers' state and two of their messages have a new field. An earlier anchor has no ids until the next commit.
After `recover` has left one machine, such a node no longer serves as the second until the operator removes its file. No quorum has changed.

## Damage that passes from copy to copy

An entry has one checksum, so `n` stretches take 2^n checksums of all of it, and six to twelve were tried. Now:

| | |
| --- | --- |
| Window sums | Each kibibyte of a stored parcel has a sum of four bytes, inside its entry (`checkpoint/window_sums.hpp`). Each window is spliced alone, with up to 16 stretches. So a parcel may have thousands |
| Sectors | Cuts are also tried where the file's sectors meet, since two spoilt ones leave no gap between them |
| Votes | Three copies, which the model and the history have, vote on each byte. That needs no sums, and has no bound |
| The index | It is spliced alone, where damage in the entries before it had used up its stretches |

The entry's own checksum still has the last word. `Splice`, `WindowSums`, `CountedCopies` and `test_counted_copies.py` show it.
It costs 0.4% of each save's bytes and one more pass of XXH3 over them. The format's version is 3, which earlier programs refuse. Earlier saves are read as before.

**Why a bound must remain.** If two copies differ in `n` places, there are 2^n ways to choose, and any of them may have been the original. Telling which takes `n` stored
bits. For damage that may change sides at every byte, that is an eighth of every save; anything less leaves two originals that give the same files. Files that are
already written have 64 bits for each entry, and XXH3 can only be searched by trial. The sums are enough for every fault that spoils whole sectors, and for one wrong byte in 64.

Sums in the index lost: every reader of a part of a piece fetches its whole index, and the model's file must keep its bytes, since nodes and users store it again.

An independent attack on the sums got no wrong byte and no crash from any length up to 6,000, parcels that barely compress, forged lengths, or damaged saves of formats 1 and 2
that were spliced, archived and resumed. It found two ways in which an entry was given up although the copies held all of it: a window whose three sectors were each sound in another
copy, and a wrong window that fitted its sum by chance (2 of 12 parcels of 1 MiB, with one wrong byte in 64 and one copy's sums spoilt). Now a sector is taken from any copy, and if the entry's
checksum fails, all windows that fit are tried, which takes a second, longer search (`Splice.EachSectorMayBeSoundInOnlyOneOfManyCopies`, `Splice.AWrongWindowMayFitItsSumByChance`).

## A leftover in a copy

Found while mending what had only been read: that a temporary file whose removal failed stayed until the next start, and that a list of names grew while listings
failed. If a longer leftover had the name of a new temporary file and could not be removed, the upload was written into it. That copy was counted, and had no sound
trailer after a restart. Such an upload is now refused. The intake lists only the files in use, and sweeps the others away again after any failure. `VaultFault` shows both.

## An import that was awaited once

Under the timing of a draft, seed 10600000027 waited for ever for its import, since 4 of 38 nodes had found the coordinator. It has not come back in 3,200 schedules of that kind, and its cause is not known.

## What remains

- A machine that is replaced faster than its silence is noticed, which takes 5 to 15 s, is counted until then, as any dead machine is.
- A disk that goes back to before its drain is in service under another name, since it is then the same, byte for byte, as a new machine from that image. So is one that goes back to before it had an id. `test_lasting_drains.py` has a test of the first that is expected to fail.
- A drained node with neither its mark nor a sound id is known by its address. So it can have a seat at another until it reaches the coordinator, and as the second machine after `recover`. Barring every folder without an id
  would bar nodes that were never drained, and barring the name would shut a wiped node out: see above. `DrainWithoutMark` has a test that is expected to fail.
- An unmarked drain is known as a run is: not while the record is stale and every node with a newer entry is away. The keepers know it only from their record. If that is lost or older than the drain, the node
  can have a seat until the record is repaired, and keeps it while too few others can take it. `status` then calls it `DRAINING`. Nothing else is left that could tell the keepers. That too has such a test.
- Two copies are not put together if their damage changes sides more than 15 times within one kibibyte, which a test that is expected to fail shows. In an entry without window sums, and in an index, the bound is 5 to 15 times in all. The files stay, and the run waits as if their machines were away. An entry that gives `EIO` in every copy is lost.
