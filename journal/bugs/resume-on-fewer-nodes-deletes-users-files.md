# Resuming on fewer nodes deleted a user's files

An independent test of the commands' limits found it.

**How it showed.** Notes in `nodes/1` and `nodes/7` were gone, although there had been no eighth node.

**Cause.** Every folder there with a number for its name was counted, and removed whole. `--overwrite` did the same.

**Fix.** Only the names that a node makes are removed, which `src/access/own_files.cpp` lists. A folder with only other files is no node's.

**Test.** `test_a_users_files_among_a_nodes_outlive_that_node` in `tests/system/test_users_files.py`.
