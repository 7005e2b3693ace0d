# A job that was requeued across an upgrade was refused

Found by an independent test of upgrades.

**How it showed.** A job of 0.3.0 lost its machines before its first archive, and started again under the next release. It exited with 2, for a plug-in that its user had never named.

**Cause.** Such a job takes the model that its first start has kept, and loaded that as it was.

**Fix.** It goes through `renewed_model`, as `halo resume` does. A model without stored sources is taken from the job's own words, as for an archive.

**Test.** `test_a_job_that_is_requeued_across_an_upgrade_before_its_first_archive_goes_on`, and the case `operator/requeued_job_is_refused_after_upgrade`.
