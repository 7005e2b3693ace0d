# Moving an archive away ended all archives of a job that records

Found by an independent test of the operator's tools.

**How it showed.** The job failed, though its nodes had everything.

**Cause.** A failure to open the archive before failed each new one.

**Fix.** An archive that cannot be opened is passed over. See [the job's policy](../job-policy.md).

**Test.** The case of the same name in `tests/cases`.

**Cost.** The moved archive is made again.
