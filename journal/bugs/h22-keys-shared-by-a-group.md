# H22: One user's command locked another out of shared keys

**How it showed.** Two users shared `keys/` through a group. After one of them had watched a run, the other's commands and nodes could not read `known.toml`. An independent tester of L4's last fixes found it.

**The cause.** The new file was given the key's owner and group in one call, which fails as a whole for anyone but root.

**The fix.** If that fails, the group is set alone.

**The test.** `test_shared_keys.py`.

**What it cost.** Nothing.

## Other ways to share

Another independent tester showed the same if the owner is no member of the group, and suspected it for an access list. Now, if the key is shared and its owners or its list cannot be copied, `known.toml` is readable by all who can enter `keys/`.
It holds addresses and numbers of runs, and no secret. The tests are the case `no_member`, and `KnownCluster.CanBeReadByThoseWhomAnAccessListLetsReadTheKey`.

## Without shared locks

We found by reading that two writers who share no lock could undo each other's note: one renamed its draft just after the other's last look. A writer now looks once more after it has removed the other drafts, so the other has either been seen or must
try again. `KnownCluster.AWriterThatSharesNoLockIsNotUndoneAtTheLastMoment` forces that order. It costs one more read of the file. A file system that serves old listings from a cache was not tried.
