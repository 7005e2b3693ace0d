# A step that was recomputed in memory replaced its durable copies

An independent test of mixed storage found it. 0.2.0 has it too.

**How it showed.** Two machines with disks were away for a minute, and three with tmpfs recomputed a durable step. When the disks returned, their sound copies were deleted, and a power cut took the step.

**The cause.** A recomputed save took the place of the lost one, whatever each was on. So did recomputed rows and history, and the saves and rows of two histories that were merged. Merges of rows and history compared only the copies that were present.

**The fix.** Whatever is replaced becomes a *spare*, as only an imported run's rival saves did before. One function settles all spares. A spare goes when what is listed is in as many durable places as the step's event said, and is listed again if it is whole and safer.

**Tests.** `MixedStorage.WhatIsRecomputedInMemoryLeavesTheCopiesOnDisks` has saves, rows and history. The case now allows memory, without which nothing is recomputed while all disks are away.

**What it cost.** On plain disks a spare goes in the commit that makes it. Where disks are gone for good, what is left of a spare stays until others join.
