# A passing read error cost a kept step's archive its earlier rows

Found by an independent test of the mended batch jobs.

**How it showed.** That archive listed steps 0 to 20 as lost, and the job ended with 0.

**Cause.** Only `latest` was required to have all rows.

**Fix.** An archive that lists other rows as lost than the job's newest counts as damaged, and is made again.

**Test.** The case of the same name in `tests/cases`.

**Cost.** None.
