# A job with `--nodes` made no step without one machine

**Found by** reading the code; a script then showed it.

**How it showed.** It waited through four submissions, and ended with code 1.

**Cause.** Each submission asked for the same number, though no machine is ever added to a job.

**Fix.** A repeated submission asks for no more than are there. A run that loses one just after its admission is submitted anew.

**Test.** `tests/cases/jobs/job_idles_for_an_absent_node.py`.

**Cost.** `--nodes` binds a job only for `--timeout`.
