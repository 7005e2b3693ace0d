# An SWC export on many threads ran out of open files

**Found by** an independent test of the clients.

**How it showed.** With `ulimit -n 64` and 32 cores it failed now and then with "Too many open files", and wrote nothing.

**Cause.** [Nameless drafts](killed-swc-export-leaves-drafts.md) took half of the limit, and each thread opened one more file.

**Fix.** Only as many threads write as an eighth of the limit.

**Test.** `test_many_threads_write_trees_within_a_low_limit_on_open_files`.

**Cost.** None at the usual limit of 1,024, up to 128 threads.
