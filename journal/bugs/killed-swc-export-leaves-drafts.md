# A killed SWC export left `.partial` trees

**Found by** reading the manual, which admitted it.

**How it showed.** Each tree that it had written stayed under a temporary name.

**Cause.** Each draft had a name from its start.

**Fix.** Drafts have no name until all are written and synced.

**Test.** `tests/system/test_diff_verify_and_check.py`.

**Cost.** An open file for each tree, up to half of the limit. Beyond that, on NFS, and in the moment of naming, drafts can stay. In that moment they are the only sign that the set is not whole, and no call names many files at once. So that is a limit, which files.md has always stated for every format.
