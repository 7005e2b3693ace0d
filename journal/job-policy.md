# A job compares states, and deletes only on proof

**The problem.** Independent tests found some thirty bugs in `halo job` and its archives, nine of which lost data. The job decided on two threads with real clocks, had one logic for running and
another for ending, and kept timers that outlived their run. It deleted the nodes' data because `finish` had returned, and a task took a missing `RESCUE.txt` for permission.

## Decisions

`src/job` is a policy without I/O. Fifty times a second it compares the last status with the archives, and says which tasks it wants: look, recover, stop, fall back, write, link, check, keep or remove.
`Attempts` begins them, pauses after failures, and forgets the failures of whatever is no longer wanted. Ending is the same round, with stops added. `src/batch` does each task on a thread that may be abandoned.

| Question | Chosen | Lost |
| --- | --- | --- |
| When is an archive hung? | When its draft has not grown for 60 s, or 10 s at the end, doubling each time. If it was only slow, as in a long sync, it still counts when it is done | A deadline for the whole. A first archive of ten minutes would have been begun five times |
| Threads or processes? | Threads, and `_Exit` if one is still stuck | Processes can be killed, but not in a hung system call, and each would read all earlier rows again |
| Read back before the archive gets its name? | After. Nothing is deleted, and `latest` passes no kept step, until then | Before: a cancelled job has 30 s, and would more often have no last archive |
| How is a late submission kept from being deleted? | The nodes end first, and each task lists what its metadata files have as saved | One more status, which only narrows the gap, and cannot see beyond a partition |
| Who refuses work at the end, and holds back a `forget`? | The client, from two files beside `cluster.toml` | The coordinator. That would also bind a copied cluster file, but needs new metadata that merges across timelines. With a copy, a late run fails the job and keeps the data, and a `forget` acts at once |

A replaced run's steps are given up only if every machine that was ever seen is there. Otherwise the job ends with code 1 and leaves the data, unless `latest` has passed those steps.
The job has the nodes forget that run only on the same condition, and only after the next is admitted.

## The rows of a chain

A later job's definition names the archive that it continues, and the chain's first recorded step. So `write_archive` finds the earlier rows whoever calls it. It takes each step from the first archive of the chain
that has it sound, or lists it as lost. The run's own steps follow the nodes' segments: one that an earlier archive has sound and with the same digest is linked, and any other is copied.

Reading all earlier rows for each archive would be quadratic, so a job remembers the files that it has read, by inode, length and time. The last archive, and every archive's rows, are read anew at the end, which also finds rot that changes none of those.
Such rot is not found in the state of an earlier kept step, since reading all those again could outlast the job's time.

## What the schedules found

`tests/unit/job` plays 10,000 seeded schedules in about 2 s, and 200,000 were played once. They found three mistakes in the first form of the policy, before any real job ran:

- `latest` passed a kept step whose archive had not been read back. If that was damaged and the nodes then lost the step, no fallback made it again.
- A run whose last step lay beyond such a gap was written off because all machines were there.
- A run stayed listed as settled after its archive was found damaged.

The other failures were the schedules' own: they expected success of a job whose folder had failed for longer than its patience, or whose damaged archive was of a run that a client had forgotten.

Twelve mistakes were then planted in the rules for deleting, one at a time, such as a stale status, no final check, an unread heir, and absent machines taken for present. These tests caught all twelve.

They missed one that an existing test on real processes found: after a fallback, the new run's first save waited for the old run's period.

Later, 200,000 new schedules were played, with full disks and clients' runs that lose every state; 10,000 of them stay in the tests. One job never ended: a run that had made room for its successor
came back, and offered a kept step that it had lost. Of 13 mistakes that were then planted, three escaped: `latest` passing an unread kept step, and two in the rule by which an archive makes way, which the
simulated folder never asked for. Each now has a test, and four of the 13 are in `tests/planted`.

## What a later job deletes

A later job deletes what a killed one has left, once its archives have all of it. That rule lay in `batch/left_steps.cpp`, among the reading of folders, where only real jobs could test it. It is now `job/clearing`, with no I/O.
Its test draws 20,000 aftermaths: three disks that are out of date, away or damaged, with archives that are missing or unsound. No disk may go with a shard that someone who knew everything would keep.

The rule failed that test as it was moved, at seed 169, in a way that had been suspected on reading it. A disk with shards of a run's first save, which had not yet heard that it was saved, was deleted
if `latest` had passed that step, even if `latest` was damaged. The other disks stayed, but the step had lost a copy. Now no shard of a run goes unless the run itself counts as archived.

### Why there are still two rescues

`halo job-rescue` asks restarted nodes, and a later job reads their files with no node. Keeping only the second would delete about 100 lines, and was weighed, not built. Users would lose three things:

- **A rescue when the job's folder is full,** which is a common reason for one. The machines would have to copy their files to a shared place first, with room for every copy and then for the archive.
  The `halo job-node` of a `RESCUE.txt` that is already written does not know `--out`, and could copy only into that full folder. Restarted nodes need room only for the archive.
- **Recomputing.** Restarted nodes make a lost part of the history again. A reader of files cannot.
- **The last saved step of a job that still runs,** whose nodes delete files while they would be copied.

The two share the writer of archives, and `SavedRun::in_folders` for what was handed in. `halo job-rescue` deletes nothing.

## Costs

- The job's first machine reads each archive once, and a chain's earlier rows once at its first archive and once at its last. No time was measured on a large run. The margin before the time limit counts the reading.
- The final check opens every archive of the job, with the manifest of each of its segments.
- An archive that a user moves away during the job is made again.
- A job with a lost machine waits 2 s for its report, or 20 s if it was lost at the last moment.

## Left as it is

This is the list of that time. Since then, [killed jobs](bugs/killed-job-leaves-steps-only-on-scratch.md), [full folders](bugs/full-folder-leaves-result-only-on-scratch.md),
[clients' runs](bugs/cluster-only-run-does-not-fall-back.md) and [long pasts](bugs/fallback-drops-past-observables.md) have been dealt with.

- A job that is killed still loses the steps since its last archive, unless the user gives the commands of `RESCUE.txt`.
- A periodic archive does not make way for the last one in a full folder, since that would delete before the proof.
- Runs of `--cluster-only` do not fall back. A job that has lost one now ends with code 1.
- After failures, each kept step has its own pause, so they may not be archived oldest first.
- Keepers that never start are still read from the text of the cluster's refusal, and a run's lack of a model or a first state from its `reason`.
- A past of more than about two million observed numbers is still dropped with a warning. Each job's last archive keeps its own part.
