# A job misread what Slurm had given it

Found by an independent test with Slurm 22.05, after other projects' bug reports.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A job with a limit of 400 days ended at once, "out of time" | squeue prints `INVALID` both for a negative time and for one over a year | The limit is then `INVALID` too, which tells the two apart |
| A job held its machines idle, and blamed the keys | Slurm's names may be labels that no DNS has | If any name is unknown, all machines go by their `NodeAddr`. If no host is known, the job is refused |
| A heterogeneous job used only its first component | `scontrol show hostnames` and `srun` both default to that one | One `srun` starts a task on each machine of each component. A machine that two components share gets one |
| Not seen: a site's `OOMKillStep` would end every node for one | `srun` took the site's default | It gets `--oom-kill-step=0` from Slurm 24.11 on. Older ones refuse the option |

Always using `NodeAddr` would be simpler, but a site may have it on a slower network than the names.

**Test.** `test_job_allocations.py`, and a heterogeneous job on the real Slurm in `test_launchers.py`. Slurm 22.05 never gave two components one machine, and lacks the last option, so only stand-ins try those two.

**Cost.** About 100 lines, a look-up of each name, and one more call of `scontrol`.
