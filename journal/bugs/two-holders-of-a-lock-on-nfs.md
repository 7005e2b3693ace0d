# On NFS, two processes could hold one lock

A review of the journal found it. It was reasoned, and never seen: no real NFS was at hand.

**Cause.** A holder removes the lock's file, and lets go. A newcomer that had opened the old file locks it, and its host's cache still leads from the name to that file. A third process makes a new file, and locks that.

**Fix.** Once it has removed the file, the holder gives it a size of one byte. nfs(5) says that taking a lock revalidates a file, so the newcomer sees that, and tries again later.
Never removing the file would have left one beside every export. Marking it first would have left a marked file in place after a kill. A kill between the two calls leaves only the older guard: the holder whose file has lost its name ends.

**Test.** `test_a_lock_that_only_a_stale_cache_of_names_leads_to_is_not_taken`, with the stand-in for NFS. **Cost.** None.
