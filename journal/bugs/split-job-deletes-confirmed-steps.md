# A job deleted steps that the other side of a partition had saved

Found by an independent test of the batch jobs.

**How it showed.** The job fell back on its own two machines and ended with 0 at step 200. All five nodes deleted their data, though a watcher had been told of step 1940.

**Cause.** A run that was given up counted as archived, and a task deleted its data once `RESCUE.txt` was gone.

**Fix.** A replaced run's steps are written off only if every machine is there. Each task reports what its disk holds, and deletes only what a list of the job's covers. See [the job's policy](../job-policy.md).

**Test.** `KeepsTheDataWhileMachinesThatItCannotReachMayHaveLaterSteps` in `tests/unit/job/policy_test.cpp`; the tests of a missing note and a late node in `test_job_archives.py`.

**Cost.** A job that has really lost machines, and has not regained the lost steps by its end, exits with 1 and leaves the data.
