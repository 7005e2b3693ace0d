# A job on two machines idled after the loss of one

Found by an independent test of the batch jobs.

**How it showed.** It neither went on nor ended.

**Cause.** Nothing acted on a run that lacks machines for its copies.

**Fix.** After 30 s the job stops the run at once, archives, and ends with code 1. See [the job's policy](../job-policy.md).

**Test.** `ArchivesAndEndsIfTooFewMachinesAreLeft` in `tests/unit/job/policy_test.cpp`.

**Cost.** A machine that returns later than that comes too late.
