# `--reuse` did not restore a lost first state

An independent test of archives and folders found it in 0.2.0.

**How it showed.** It said "finished" of a run that had lost its first state and a kept step, and `resume` waited for ever.

**The cause.** `--reuse` read no shard and never submitted again. A folder waited for machines that it cannot have.

**The fix.** `--reuse` verifies a finished run, and offers the first state before it resumes. In a folder, a gap with no state to start from is a loss, and `resume` fails with it.

**Tests.** `test_whole_runs.py`. The case `reuse_does_not_restore_first_state`.

**What it cost.** `--reuse` of a finished run reads all of it.
