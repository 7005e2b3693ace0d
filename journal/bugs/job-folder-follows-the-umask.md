# Other users could swap a job's key

An independent test of the commands' limits found it.

**How it showed.** Under umask 000, `keys` had mode 777.

**Cause.** The cluster was made before the private umask was set, and `cluster init` set none.

**Fix.** As in [record-to-is-open-to-others](record-to-is-open-to-others.md). `cluster init` withholds only the right to write, since the nodes' user
must read a file that root has made.

**Test.** `test_only_its_owner_can_read_a_key_whatever_the_umask` in `tests/system/test_exposure.py`.
