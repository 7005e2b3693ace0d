# A job gave up a run that the cluster was mending

**Found by** an independent test of the batch jobs.

**How it showed.** A few rows lost their copies. The job fell back by 1,200 confirmed steps, deleted them, and ended with 0.

**Cause.** It gave the nodes 30 s, which is how long they wait before they begin to recompute.

**Fix.** A run's status says whether it is being mended, and the 30 s count only while it is not.

**Test.** `tests/cases/jobs/fallback_deletes_sound_confirmed_steps.py`, and `tests/unit/job/policy_test.cpp`.

**Cost.** The recomputation may take longer than the fallback would have.
