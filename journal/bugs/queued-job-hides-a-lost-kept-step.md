# A queued job hid a lost kept step

**Found by** an independent test of the batch jobs.

**How it showed.** A job failed since a kept step had neither an archive nor a copy. The next said `done`, with exit code 0.

**Cause.** `latest` went back only when its own archive was damaged.

**Fix.** It also goes back before a kept step that no node can give. A fallback or the next job then computes that step again.

**Test.** `tests/cases/jobs/queued_job_hides_a_lost_kept_step.py`, and `tests/unit/job/policy_test.cpp`.

**Cost.** The later steps are computed again too.
