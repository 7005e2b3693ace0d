# Batch jobs: one process in place of a script

**The problem.** `job.sbatch` had grown to 273 lines of bash through ten bugs ([l7](bugs/l7-job-discards-results.md), [l10](bugs/l10-job-without-quorum.md), [l13](bugs/l13-kept-steps-at-the-time-limit.md),
[l21](bugs/l21-upgrade-under-a-job.md), [h35](bugs/h35-job-from-a-wheel.md), [h36](bugs/h36-job-with-a-late-keeper.md), [w41](bugs/w41-headers-of-the-include-path.md)). With a real Slurm it still failed in five ways:

| Seen | Root |
| --- | --- |
| A requeue deleted every announced step. A failed last archive wiped a finished result | The nodes' data was deleted whenever a task ended, and only kept steps had an archive before the end |
| Two jobs mixed two seeds in one folder | Nothing owned the folder |
| A changed `-D` or header gave neither model's digest | Each job compiled the model anew, and guessed from side files whether it was the same |
| `--ntasks=6` on three machines made false machines | A rank was taken for a machine's number |
| `--time=10` ended after 30 s | The signal was fixed at 600 s before the limit |

`halo job` (`src/batch`) replaces it. The script is one `exec` under its `#SBATCH` lines.

## Who may delete the nodes' data

Only a task can delete its machine's folder, and only the job's process knows whether that is safe. How does the task hear?

| Option | Verdict |
| --- | --- |
| A signal that means "delete" | No: `scancel --signal` and `sbatch --signal` let users send any signal to the tasks |
| A word on standard input, which `srun` and `mpirun` can broadcast | Not built. It dies with the launcher's process, and needs another option for each launcher |
| A file that every task polls | 2,000 opens a second on a file server, for hours |
| **A file and a lock, looked at only after a signal** | Chosen |

`RESCUE.txt` is written at the start, while there is room, and removed after the last archive. So a full disk, a kill and a lost machine all leave it there, with the commands that fetch the data.
A task that gets a signal goes on for as long as the job holds its folder's lock. That is what lets nodes outlast Slurm's SIGTERM.

**A wrong guess.** Under `proctrack/linuxproc` a cancellation sends SIGTERM to every process, `srun` too, which then says "forcing job termination". I expected that to kill the tasks, and planned to detach `srun`.
Tried both ways with Slurm 22.05: the tasks lived on in both, and still got a forwarded SIGUSR1. So `srun` is a plain child. In the test of a requeue, step 4,700 was the last announced and step 5,000 was archived.
Other versions of Slurm were not tried. If one kills the tasks, the last periodic archive stands, and the data stays.

The node inherits a mask that blocks SIGTERM. Starting it again after the signal would also work, but spends some of Slurm's 30 s on an election.

## Periodic archives

An archive goes through one thread, so its cost grows with the run, and a fixed period is wrong for somebody. The pause is nine times the last archive's duration, and a minute at least.
The first save is archived at once, which also finds a folder that is full.

A job deletes its own superseded archives. Three things shaped that:

- **An archive has only its own job's observables.** So the one from which the next job goes on must stay for good, though it was periodic.
- **A killed job cannot tidy up.** The mark is a file inside the archive, so it appears with it, and the next job finds it. A link in the job's folder was the first design: it is written a moment later, and goes when users delete the logs.
- **Somebody may be reading `latest`.** The superseded archive goes just before the next is written, not at once. The peak is the same: two, or three while a job ends.

Putting periodic archives in the job's folder would have left `step-*` unchanged in meaning, but `latest` would lead into a folder that looks like logs.

## How long to insist

The script tried for three minutes. Trying until the time limit never loses a result, but can idle 2,000 machines for hours. The job now tries for as long as the steps without an archive took to compute:
the wait then never costs more than computing them again. Then it leaves the data.

## Threads, not child processes

`halo archive` as a child could be killed when it is in the way, as the script did. But an upgrade can replace the program and its libraries meanwhile, which is what `outlast_upgrade` was for.
So one thread archives while the run goes on. At the end the main thread archives the last step beside it, and never waits for the other before that. `make_archive` in `archiver.cpp` is the only place that writes one.

## The same run?

A later job runs the plug-in that `latest` stores, so no missed edit can mix two models. The comparison only decides whether to refuse. It uses the sources and options in the archive, and `JobOrigin`,
which each job hands on. Without that field the first state is unknown from the second job on, since a run records only the state that it began with.

Archives of release 0.1 have neither. For the first state the job follows the chain of earlier archives back. For the sources it reads the script's `all-sources`, the only record that there is.

## Found on the way

- **Recovery by naming every machine does not found a cluster.** It is right once the cluster has worked (l10). With a keeper that never starts, the others answered "every node that held the record is declared gone". So before the first answer the job names only the absent keepers.
  It no longer waits for the signal to recover.
- **The job's own output is usually on the disk that is full.** A failed write of "Saved step" threw, and would have ended the job before its archive. Reports are now given up silently.
- **`--mem=0` in a script makes `sbatch --mem-per-cpu` fatal**, in Slurm 22.05. `--mem` overrides it.
- **An array's last job has the array's id**, so `squeue --jobs` lists all of them, and the time limit is read from the line with that id.
- HDF5 imports need the model's defaults, so their hash cannot be had from the stored schema alone. The first state is compared after the model has been loaded.
- One real job's nodes never answered, while the program was being linked anew under it. Its logs were lost, and it did not recur with a program that stayed put. That job still ended with code 0, "out of time";
  a job whose run was never submitted now fails.

## What a second reader found

The five original cases held with a real Slurm, as did a suspension of 45 s, Ctrl-C, SIGHUP and SIGKILL under mpirun, and a shared scratch folder that filled and was emptied.
A kill, and an I/O error, at each of the first 20 renames, links and removals of a job lost no announced archive, and the next job gave the reference's digest.

**A lost first machine was not requeued.** That had been assumed, and tried only with `scontrol requeue`. With the machine's daemons and processes killed and the node set down, Slurm 22.05 took it out of the job, as `--no-kill` asks,
and left the job RUNNING. The other nodes stepped on, from step 2,000 to 56,000 in the 40 s that were watched, with nothing to archive them before the time limit.

| Option | Verdict |
| --- | --- |
| Leave out `--no-kill` | Slurm would requeue, but for the loss of any machine |
| A surviving task becomes the job's process | Loses nothing, but needs an election, and cannot end the job as its script does |
| Tasks end when the lock is free | Slurm keeps the job, and so holds up the next |
| **Tasks take turns to look at the lock, one every 3 s. If it is free, and Slurm's batch host is no longer among the job's machines, that task requeues the job** | Chosen. The lock spares Slurm's controller. It is no proof alone: a job that fails frees it too, just before it signals its tasks |

The other faults were in what users do to the folder and to their files while jobs run:

| Seen | Root | Now |
| --- | --- | --- |
| `cp -r step-100 step-100-before-the-drug` was deleted by the next job | The copy had the file `periodic` too | The mark names its archive |
| With `halo.lock` removed on GPFS, a job of seed 1 moved the `latest` of a job of seed 2, which had ended with code 0 | The lock was taken once, and never looked at again | Each change of the folder checks it. The job that has lost it archives in its own folder |
| `--steps 70` alone, as the manual advises, silently dropped `--keep-every 10` | Only what decides the bits came from the archive | What decides the kept steps does too |
| A requeued job was refused once its `--from` had gone on, or its source or `--config` was edited | A requeue repeats the words, but the files have changed | The job's folder notes its run, and a requeued job that finds that run compares nothing |
| The last archive failed for good if `step-N-job` was taken as well | Under mpirun all jobs have one name | A number is added |

For the requeue, comparing `--from` by its name again, as release 0.1 did, would also serve jobs that were queued in advance. But a user who has taken the parent further and submits the command again
may mean the new state, and would get the old branch with code 0. Only of a requeue is the meaning certain.

A job that has lost its lock could just fail. That would leave its steps on scratch disks for the sake of one removed file.

**Left as it is.** A folder with room for one archive but not two gets the periodic one, and the result then stays with the nodes. Deleting the periodic archive to make room would leave a moment with none.

## Cost

About 1,800 lines of C++ for 310 of bash. A job that finds its run done now starts no node.
A whole job on three nodes of one busy machine, once each: 2,000 agents took 2.5 s against the script's 3.5, and 2 million (a 477 MB archive) 6.9 s against 7.1.

Ten jobs in a row on two to four machines, with nodes killed at random, and each ended by SIGKILL, SIGTERM or SIGUSR1, gave the reference's digest at the last step and at all 20 kept ones.
No job that got a signal it could catch lost an announced step.

## A draft that was deleted while it was written

A job that had lost its lock wrote its last archives, and then deleted its drafts while its other thread was still writing one for the folder that it had lost. The deletion failed, and the job
said that steps had no archive, although all had. `test_a_job_whose_lock_is_removed...` showed it in 5 of 28 runs. `Archiver::finish` now waits for that thread.
