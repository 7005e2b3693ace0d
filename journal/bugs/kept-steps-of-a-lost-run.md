# A job asked its new run for the lost run's kept steps

Found by an independent test of the batch jobs.

**How it showed.** It made no periodic archive, and failed at its time limit.

**Cause.** The kept steps that were due belonged to the folder, and not to a run.

**Fix.** A step is wanted only while a run lists it. See [the job's policy](../job-policy.md).

**Test.** `GivesUpKeptStepsThatNoMachineHas` in `tests/unit/job/policy_test.cpp`.

**Cost.** None.
