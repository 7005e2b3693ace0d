# W17: `--reuse` reported a run that was given another end meanwhile

**How it showed.** `halo run --steps 1000000 --reuse` followed the same run in another process. Somebody resumed that to step 6,000, and the command reported that step with exit code 0. So did Python's `run`. An independent tester of the clients found it.

**The cause.** The run was compared with the command only at the start. `submit --watch` also did so at the end.

**The fix.** Both use `require_asked_end`, also when the end is read from the folder. A run at rest is compared again once the folder is locked.

**The test.** `test_reusing_a_run_that_is_given_another_end_meanwhile_fails` in `test_consistent_answers.py`.

**What it cost.** Nothing.

**An attack** by another tester found that Python then raised for `steps="5"`, by comparing text with a number. That is mended, and has a test.
