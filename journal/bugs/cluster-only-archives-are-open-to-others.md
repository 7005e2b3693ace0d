# The archives of `halo job --cluster-only` were open to other users

An independent test of the commands' limits found it.

**How it showed.** They had mode 644.

**Cause.** That path returned before the private umask was set.

**Fix.** As in [record-to-is-open-to-others](record-to-is-open-to-others.md).

**Test.** `test_only_ordinary_outputs_follow_the_umask` in `tests/system/test_exposure.py`.
