# H38: The drain of a full disk never ends while a run lacks a piece

**How it showed.** After a run had lost part of its import, the drain of a node with a full disk never returned, gave no reason and ignored `--timeout`. An independent tester of the operator's tools found it.

**The cause.** A node whose disk hangs reports 0 free bytes, and must stay, since it may have the lost piece. A full disk reported 0 too, though it lists its copies. The drain counted the wait as work.

**The fix.** A disk that answers reports at least one byte. One that hangs, or cannot tell its room, still reports 0 and is still kept. If a piece is then on no node, the drain says so, and `--timeout` ends it.

**The test.** `DrainAfterLostImport`.

**What it cost.** The status and the metrics give a full disk one free byte.
