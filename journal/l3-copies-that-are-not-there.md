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
| Keep the drained nodes in the record | It would also hold for a disk that takes no writes. But a wiped machine would stay shut out under its old name, and need a new command |
| Wait with the drain until the file is written | A failing disk is the usual reason for a drain, which would then never end |
| Have the node read the file through its disk's queue | It then joins later on a slow disk, and its keeper starts before it knows. So the file is looked for before the node is made |

## An independent attack

Of 23 variants, seven broke, in three ways. None gave a wrong answer or deleted anything.

| | Now |
| --- | --- |
| A reader of a local folder passed over a copy that was cut short, although the only other was damaged | It is read too, when at most one copy is whole |
| Runs of zeros that met, one in each copy, were one stretch | Zeros are first filled from the other copy |
| Eight wrong bytes, in turn in each copy, were too many stretches | Entries below 128 KiB get twelve |

## What remains

- A machine that is replaced faster than its silence is noticed, which takes 5 to 15 s, is counted until then, as any dead machine is.
- A drained node whose disk takes no writes is in service again if it is restarted on a disk that has recovered. Its log warns of that, and a test that is expected to fail shows it.
- Within one entry, splicing tries six to twelve stretches, cut at the longest gaps between differences. Beyond that the files stay, and the run waits as if their machines were away. An entry that gives `EIO` in every copy is lost.
