# A job called the rows of a linked archive lost

**Found by** an independent test of the operator's tools.

**How it showed.** `latest` was linked to an archive of a run that had begun with `--from`. The job went on from it, listed its sound rows as lost, and ended with 1.

**Cause.** The job took that run's first state for the chain's origin. The search for rows took an archive with no origin for one of a chain from step 0, and so passed over the very archive that was continued.

**Fix.** Such an archive also belongs to the chain whose origin is its own first state. `RunIdentity::of_chain` is unchanged, since the archives of 0.1.0 have no origin either, and jobs have stored its fingerprint.

**Test.** `jobs/job_calls_rows_of_a_linked_archive_lost`.

**Cost.** None.
