# A job that is killed as it tells of a step has the next job tell of it again

**Found by** `test_the_next_job_goes_on_from_what_a_killed_one_has_left_on_its_nodes`, which failed in two full runs of the tests.

**How it showed.** The next job's first `saved` event had the step of the killed job's last. The step had been fetched, and was not computed again.

**Cause.** A job prints the event, and then writes the step to its file `told`. The test killed it as soon as it had read the event. The gap was open at 7 of 2,743 announcements.

**Why no fix can exist.** The output is a pipe or a file of the user's, which the next job cannot read, and no system call writes to two files in one act. So SIGKILL can always fall between the two.
In the other order the event and its rows of the ledger would never be told, which is worse than an exact repeat.

**The tests.** They asked for what SIGKILL cannot give. Those that choose their step before the kill now wait until it is noted, and keep their assertions. The two cases that take the step after the kill allow a repeat only of the last event, and only if the note lacks it. They also require that the step is not computed again.
`test_a_kill_between_telling_and_noting_repeats_no_step_and_no_event` forces the gap. It requires all else, and is expected to fail for the repeated event.
