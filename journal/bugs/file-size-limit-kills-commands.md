# `ulimit -f` killed commands

An independent test of the commands' limits found it.

**How it showed.** `export` and `archive` died of SIGXFSZ, and left their drafts.

**Cause.** That signal had no handler.

**Fix.** It has one, so the write fails as on a full disk.

**Test.** `test_a_limit_on_the_size_of_files_is_an_error_that_leaves_nothing` in `tests/system/test_users_files.py`.
