# An import that is submitted again can stay stored twice

The simulator found it, with the seeds 110920585, 110920995 and 600920140, which now pass only because their schedules have shifted. `cluster/import_stays_stored_twice` shows it. It cost room until the run was forgotten, and nothing else.

**Cause.** If an import has lost every copy of a shard or of its manifest, the same `submit` stores all of it again, under new names. No order ever deleted a file of epoch 0, since it cannot be recomputed.
So the old shards stay; or the new ones do, if the old import becomes whole before they are handed in.

**The fix.** While the listed import has all its copies, and nobody reads the run, the order to the nodes names the files of every other upload. A node does not obey if its own metadata file is later and lists another import.
And if the listed import is not whole, but another upload of the same digest is, a commit lists that one.

**Why it is safe.** This was first rejected, since two sides of a `recover` may each list another upload. But each side deletes only on its own members, and only while those hold all of its own. When the sides meet, whichever is whole is listed.

**Weighed.** Names by content: a part's number has 30 free bits, too few, and a source may give its chunks in another order. A commit that names the superseded upload: it would have missed one that was never handed in.

**Tests.** The case, and two in `surplus_copies_test.cpp`. **Cost.** The coordinator looks at each import's list of files every 2 s.
