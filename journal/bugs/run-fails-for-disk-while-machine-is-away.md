# A run failed for its disks while a machine was away

An independent test of the cluster found it. 0.2.0 has it too. Three disks held the run, and two did not. One machine was away for six minutes. The run failed because "the cluster's disks are too small", and stayed so when it was back.

**Cause.** Five minutes of failed saves end a run if the members' disks are too small. Nobody asked whether machines were missing, as is done for memory.

**Fix.** The same question is asked. The five minutes count only while the run has all the machines that it has had, but for those that were drained.

**Test.** `TightDisks`, and [the case](../../tests/cases/cluster/run_fails_for_disk_while_machine_is_away.py).
**Cost.** If the machine never returns, the run waits for room and says so, until machines are added or it is stopped.
