# Faults that were far apart were added up

An independent test of the cluster found it twice, in runs with `--save-every`. 0.2.0 has it too.

- Two nodes were paused in turn, and much later a third was killed. The sound coordinator took that for a fault of its own and passed its role on. That dropped every unannounced checkpoint, and the run went back to step 0.
- The disks were full for a moment, and again over five minutes later. The run failed, as if they had been full throughout, and lost 4,045 steps.

**Cause.** All that the launcher holds against nodes and disks ends when a step is saved. An unannounced checkpoint did not count as that.

**Fix.** It does, if it is further than any before it. One that is only stored again shows no progress, so a fault that does keep coming back is still searched for.

**Test.** `FarApartFaults`, and the cases [of the pauses](../../tests/cases/cluster/far_apart_faults_drop_all_checkpoints.py) and [of the disks](../../tests/cases/cluster/two_moments_of_full_disks_fail_run.py). **Cost.** None.
