# A migrated chain did not fetch the steps of its killed job

**Found by** an independent test of the batch jobs.

**How it showed.** After `halo migrate results MODEL`, the killed job of 0.2.0 seemed to lack its earlier rows. Its confirmed steps were computed again, with other digests.

**Cause.** An archive with another plug-in of this release was never the chain's, though `migrate` had only given it that for the steps to come.

**Fix.** What counts is [the plug-in that has computed each step](chain-mixes-two-releases.md). A run that joins on to `latest` may have another after that.

**Test.** `tests/cases/jobs/migrated_chain_loses_killed_jobs_steps.py`.

**Cost.** None.
