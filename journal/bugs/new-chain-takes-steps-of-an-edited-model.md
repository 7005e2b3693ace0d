# A new chain took the steps of the model as it was before an edit

**Found by** an independent test of the batch jobs.

**How it showed.** The edit acted only after the first job's last step. The second job fetched a killed job's steps, and finished with the old model and exit code 0.

**Cause.** A run with any plug-in counted as the chain's if it began with the digest of `latest`. That came with [the fetching of an earlier release's steps](steps-of-a-killed-old-job-are-not-fetched.md).

**Fix.** [The same as for a repeated chain](repeated-chain-fetches-old-steps.md).

**Test.** `tests/cases/jobs/new_chain_takes_steps_of_an_edited_model.py`.

**Cost.** None.
