# A preempted job let its grace time pass

Found by an independent test that followed other projects' bug reports.

**How it showed.** With `GraceTime=40` and `KillWait=1` on Slurm 22.05, the job stepped on through the 40 s, and was killed before its last archive.

**Cause.** Slurm's first notice goes only to the tasks of a job's steps. They ignore signals while the job needs them, and told nobody. squeue's time left does not change at the notice.

**Fix.** A notice can come in three ways, and the job now hears each.

| The notice is | The job hears it |
| --- | --- |
| A signal to the tasks: SIGTERM, or that of `sbatch --signal` | Each task prints a line, which the launcher carries to the job. `Policy::judge_signals` decides |
| A signal to the script, with `--signal=B:` | As before |
| No signal that arrives: the tasks have yet to start, the user's script takes it, or the launcher's log is full | squeue shows `PreemptTime`. It is asked every 30 s, in place of every five minutes, and at once when any task is signalled |

| Option | Verdict |
| --- | --- |
| Any task's signal ends the job | No: a spot server that shuts down signals its task too. Most of the machines that are left must be signalled within a minute |
| A task makes a file in the job's folder | Not built: NFS may hide a new file from another host for a minute |
| Only ask squeue | No: its controller is busiest while it preempts, and `--signal` without `B:` shows nowhere |
| Exit once the archive is made | No: Slurm takes a job that exits in its grace time for finished, and does not requeue it |
| `scontrol requeue`, and then exit | No: the job would have to work out the site's mode from its partition and its QOS |
| **Wait for Slurm's second signal** | Chosen. The machines idle for the rest of the grace time, which the site has granted anyway |

The node's watchdog uses SIGUSR2, so a task unblocks that one while it starts its node.

Under mpirun inside a Slurm job, Open MPI's daemons are the step's tasks. They died of the notice, and all nodes with them. So `--hosts` now goes through `srun` if all are the job's own machines.

**Not mended.** mpirun still starts hosts that Slurm does not know by those names. A script that runs `halo job` without `exec` dies of a signal to the shell, and Slurm then kills the job's process.
We found no way for a child to keep its shell alive. A stopped shell holds a signal back, but Slurm sends SIGCONT before its SIGTERM. To refuse such a script would stop every job that has a line after `halo job`.

**Test.** `test_job_notices.py`, `JobWithARun` in `tests/unit/job`, and with the real Slurm `test_a_preempted_slurm_job_archives_in_its_grace_time`. In the case above the job now begins to end within a second, and archives the step that it has reached.

**Cost.** About 150 lines, and ten times as many questions to squeue.
