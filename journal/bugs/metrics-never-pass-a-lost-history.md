# The metrics never passed a lost history

An independent test of the fixes of stalls found it. They had no observables while the run went on.

**Cause.** Since [our fix](live-page-rolls-run-back.md), the page's watch waited for a part that nobody would recompute until the cluster was idle.

**Fix.** Beside an active run it is told what follows that part.

**Test.** [The case](../../tests/cases/cluster/metrics_never_pass_a_lost_history.py). **Cost.** The page's charts lack those steps until `halo serve` is started again.
