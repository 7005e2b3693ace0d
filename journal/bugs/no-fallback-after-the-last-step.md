# A job did not fall back once its run was done

Found by an independent test of the batch jobs.

**How it showed.** It tried the lost last step for all its patience, and failed with `latest` at step 20 of 200.

**Cause.** Ending was a function of its own, with no way back.

**Fix.** Ending is a state that the policy derives in each round. See [the job's policy](../job-policy.md).

**Test.** `FallsBackEvenAfterItsLastStep` in `tests/unit/job/policy_test.cpp`.

**Cost.** None.
