# L13: A Slurm job loses kept steps at its time limit

**How it showed.** A job with `--keep-every` had time after its signal for one save and one archive, as the documents ask. It lost 363 of 457 kept steps, and the next job went on
from `latest` without a word. An independent tester of the clients found it, with a real Slurm.

**The cause.** All kept steps waited for the signal, and were archived after the last step, to which `latest` had moved by then.

**The fix.** The job looks for kept steps every ten seconds, and archives them oldest first while the run goes on. The signal cuts that short. The last saved step is then archived first, as before.
But `latest` moves only through rising steps that all have an archive, so the next job makes again whatever was not archived.

Either half alone is too little. A run can keep steps faster than one machine archives them. And a job that archives only after its signal, and has time for one archive, would never move `latest`.

**The tests.** `test_kept_steps_that_a_job_had_no_time_...` and `test_kept_steps_are_archived_while_...` in `test_slurm_job.py`.

**What it cost.** The first machine writes archives while it steps. After a job that fell behind, steps are computed twice, and its last step can get a second archive. A kept step that cannot be read holds `latest` back.

Those are limits, and the README lists them: no step is lost or wrong, and a `latest` that moved on would lose the kept step for good.

**A hole in the fix.** The job left out the last saved step, since it might not be kept. So with rare saves the newest kept step had no archive for a whole interval, and went with a job that was cancelled.
An independent tester of the operator's tools found it. The job now asks the run's definition whether that step is kept: `test_a_kept_step_is_archived_while_it_is_the_last_saved_one`.
