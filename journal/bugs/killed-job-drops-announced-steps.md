# The job after a killed one dropped announced steps

**Found by** reading the manual, which admitted it.

**How it showed.** It went on from the last periodic archive, though the nodes' disks held later steps.

**Cause.** Only an operator's `halo job-rescue` fetched them.

**Fix.** Before it submits, a job has each of its machines copy what the earlier job left there to the shared folder, and archives from those copies. `latest` passes no step that the new job is to keep or end at.

Starting the earlier job's nodes again would copy less. But they need a quorum or a `recover`, and their old addresses, and would step on. A job seldom gets all the same machines.

**Test.** `tests/system/test_job_losses.py`.

**Cost.** Room and time for two copies of the steps that have no archive, and of the job's rows. Nothing is fetched from machines that the job does not have, or whose scratch the site has wiped.
