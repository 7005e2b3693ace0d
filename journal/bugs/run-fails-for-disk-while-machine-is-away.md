# A run failed for its disks while a machine was away

An independent test of the cluster found it. 0.2.0 has it too. Three disks held the run, and two did not. One machine was away for six minutes. The run failed because "the cluster's disks are too small", and stayed so when it was back.

**Cause.** Five minutes of failed saves end a run if the members' disks are too small. Nobody asked whether machines were missing, as is done for memory.

**Fix.** The same question is asked. The five minutes do not count while the run has less memory than it has had, and a node has been away for under an hour.
At first only the memory was asked about. A test of the fix showed that a run then [never ended](../../tests/cases/cluster/full_disks_never_end_run_that_had_more_memory.py) if a node had come back with a little less, or was gone for good.

**A second cause.** With that alone, the new test failed five minutes after the return. The last save had been copied again meanwhile, and its surplus copies took the room of the next. Those of an active run's last save were
never deleted, since it is soon passed. Now they go if the run has rolled back twice in a row, and a disk refuses shards.

**Test.** `TightDisks`, and [the case](../../tests/cases/cluster/run_fails_for_disk_while_machine_is_away.py).
**Cost.** If the machine never returns, even one that was declared gone, the run waits an hour longer before it ends.
