# A job did not see later damage to a kept step's archive

**Found by** reading the manual, which admitted it.

**How it showed.** It ended with 0, and deleted the nodes' sound copies.

**Cause.** The last check trusted any file whose length and time were unchanged, except those of `latest`.

**Fix.** That check reads every archive of the job again.

**Test.** `tests/system/test_job_losses.py`.

**Cost.** Each kept step is read twice, and a job ends earlier by the time that this takes.
