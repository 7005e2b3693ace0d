# W39: A watcher misses the recovery of a resumed run

**How it showed.** A `halo watch DIR` that outlived a kill of `halo run` and a prompt `halo resume` was never told of that recovery, though every later watcher was. An independent tester of the clients found it.

**The cause.** It went on in the new cluster from the step after the last one told, and the recovery is from that last one.

**The fix.** It goes on from that step, and leaves out what it has told, by the rule that a watch of a folder at rest already had.

**The test.** `test_a_watcher_that_outlives_the_runs_process_...` in `test_consistent_answers.py`.

**What it cost.** Nothing.
