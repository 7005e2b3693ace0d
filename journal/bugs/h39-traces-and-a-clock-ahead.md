# H39: A node whose clock is ahead deletes other nodes' call traces

**How it showed.** A node that started 400 days ahead, as in the tests of clocks, deleted every `/dev/shm/halo-calls-*` of its user. A kill of another node in a rule was then not counted. The check of the promises found it.

**The cause.** The node took the files' ages, for removing those of over two days, by its own clock.

**The fix.** Ages count up to the last change of `/dev/shm`, which has its time from the same clock as the files.

**The test.** `test_a_node_whose_clock_is_ahead_removes_only_old_call_traces`.

**What it cost.** An old file stays until something else in that folder has changed. If the kernel's own clock is put forward by days while a trace lasts, a node that starts then can still remove it.
