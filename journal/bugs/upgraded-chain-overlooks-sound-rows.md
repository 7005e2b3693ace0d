# An upgraded chain overlooked sound rows

Found by an independent test of the mended batch jobs.

**How it showed.** Rows that an archive of 0.2.0 had were listed as lost.

**Cause.** The model had been built again, so its hash differed.

**Fix.** An archive of an earlier release belongs to the chain if its sources are the same.

**Test.** The case of the same name in `tests/cases`.

**Cost.** None.
