# An active run's lost last save was not recomputed

An independent test of the cluster found it in 0.2.0.

**How it showed.** Its export still failed after 110 s and 3,500 steps.

**The cause.** The last save of an active run is left to the next restore, and none came.

**The fix.** The run saves again after 10 s. A kept step is then a gap like any other.

**Tests.** `kept_work_test.cpp`. The case `kept_last_save_is_not_recomputed`.

**What it cost.** A run with `--save-every` announces one more step.
