# A killed job left its last steps only on scratch

**Found by** reading the manual, which admitted it.

**How it showed.** The next job, on other machines, went back to the last periodic archive.

**Cause.** Only a later job on the same machines copied the nodes' files out.

**Fix.** A task whose job has died copies its last saved step, and the kept steps after `latest`, to the job's folder before it ends. That covers the loss of the first machine, after which Slurm gives the others some 30 s. It was tried with scripts in Slurm's place.

**What no fix can mend.** If all processes die at once, the bytes are only on disks that the next job cannot read. They would have to be on shared storage before each announcement, which is what a shared `--scratch` does, at the cost of every save. We considered holding back the job's `saved` events until an archive covers them. That saves no step, leaves `halo watch` announcing the same steps, and breaks scripts that follow the saves. So a `saved` event claims what any cluster's does, two copies on the nodes, and only an archive outlives the job.

**Test.** `tests/cases/jobs/killed_job_leaves_steps_only_on_scratch.py`. `job_killed_at_once_leaves_steps_only_on_scratch.py` is expected to fail.

**Cost.** Two copies of those steps lie in the job's folder until the next job.

**A mistake in the first fix,** which an independent test found: a fetch that failed deleted those copies for their room, though they may be the only ones. They now stay until they are archived. See `next_job_deletes_steps_it_could_not_fetch.py`.
