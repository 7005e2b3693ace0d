# Removing `latest` during a job dropped the earlier rows

Found by an independent test of the operator's tools.

**How it showed.** The job's archives silently lacked the first job's rows.

**Cause.** The job read the link anew for each archive.

**Fix.** As for [a rescue](rescue-drops-earlier-rows.md). The job also remembers the archive that it began from, for a fallback. See [the job's policy](../job-policy.md).

**Test.** The case of the same name in `tests/cases`.

**Cost.** None.
