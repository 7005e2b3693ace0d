# H22: One user's command locked another out of shared keys

**How it showed.** Two users shared `keys/` through a group. After one of them had watched a run, the other's commands and nodes could not read `known.toml`. An independent tester of L4's last fixes found it.

**The cause.** The new file was given the key's owner and group in one call, which fails as a whole for anyone but root.

**The fix.** If that fails, the group is set alone.

**The test.** `test_shared_keys.py`.

**What it cost.** Nothing.

**What remains.** Another tester showed the same if the owner is no member of the group. The file could be made readable by all when its owner cannot be kept; that has not been tried. A case of the test is expected to fail.
