# RESCUE.txt fetched nothing without one machine of three

**Found by** reading the code; a script then showed it.

**How it showed.** Its `halo stop` found no coordinator.

**Cause.** Restarted voters need all three, and the note did not name `halo cluster recover`.

**Fix.** `halo job-rescue` recovers a silent cluster and stops its runs itself, as the job does. The note has one command fewer.

**Test.** `tests/cases/jobs/rescue_waits_for_lost_voters.py`.

**Cost.** A minute's wait for the absent machines.

**A mistake in the first fix,** which an independent test found: it stopped the run of a job that still lived. It now leaves that alone. See `rescue_stops_a_living_job.py`.
