# Copies that were counted and could not be read

**The problem.** An independent test of 1c83617 found that a copy which gives `EACCES` was counted for ever, and that a rotten copy was
counted again once its node restarted, so `halo drain` could return with one sound copy left. Both come from one habit: a copy counted
unless it had been *proved* bad, in this process. So I followed every path by which a name gets into an inventory or a confirmation.

| A copy counted although | Now |
| --- | --- |
| Reading it gave any error but `EIO` or `ENOENT` | Every failed read unlists it. A lack of memory or of file handles does too, but the reader is not told that the piece is lost, and the next scan tries again |
| It had been found damaged before a restart | Its name is in `suspect-copies`, and it is read in full before it counts |
| It could not be opened at the start, and later only its index was read | The same |
| That list was lost to the same bad disk | If the list is damaged, or cannot be written at the start, every copy is suspect |
| Another piece of the same length had taken its place | A wrong seal unlists it |
| It had rotted, and a repeated upload was confirmed by its index alone | All of it is read first |
| Its node restarted too often for the scrubber, whose first pass read nothing, and which came to imports last | The first pass takes all that is there, and each begins with epoch 0 |
| The scrubber read it from the page cache | The file is dropped from the cache first |
| It had rotted unnoticed, and a drain rested on it | The drain has it read |
| The drained node had stopped listing its own bad copy, so the drain did not wait for a new one | Inventories name unreadable copies too. For the last copy of an import the drain waits, since `chmod` may save it |

The tests are `CountedCopies`, `DrainedCopies` and `test_unreadable_copies.py`. All fail on 1c83617 but two, which guard the
rules about file handles and about naming unreadable copies. The page cache has no test.

One fault went the other way: a single entry that could not be looked at, such as a loop of links, failed the listing, and the node then listed no copy at all.

## Remembering damage

| Option | |
| --- | --- |
| Delete the file, or move it aside | A passing error would then destroy sound copies, on all nodes of a machine at once |
| Count nothing after a start until it has been read | Needs no file. But after a power cut no run could restore until all kept steps had been read |
| A marker beside each file | Every deletion must know of markers, and a missing marker cannot be told from one that the disk refused |
| **One list, with a checksum** | One more small synced write when a node starts. A stale name costs one reading, so the list need not be exact |

## A drain

No list helps with damage that nobody has met, and the scrubber may take half an hour to meet it. A drain is the one moment at which
the cluster tells someone to destroy a copy, so it now asks for proof (`upkeep/drain_check.hpp`). It uses the reading that `halo verify`
has: each holder checks its own entries, and no data crosses the network. Only the leaving node's pieces are read, or all pieces if its
disk hangs. A new coordinator reads them again.

## What remains

- Between two readings a copy that has rotted is counted. No design avoids that.
- A later review found more: [L3](bugs/l3-copies-that-are-not-there.md).
