# SIGTERM beside an old run repeated steps

An independent test of the cluster found it in 0.2.0.

**How it showed.** A finished run with three copies lay on three machines. A node ended at once on SIGTERM, and the active run went from step 207 to 0.

**The cause.** The notice was refused by a drain's rule, which asks for the copies of every run, and a refused node ended with no save.

**The fix.** Only the active run and the metadata count. If they need the node, the run saves and waits before it ends.

**Tests.** `deadlines_test.cpp`. The case `sigterm_beside_old_run_repeats_steps`.

**What it cost.** Beside such an old run the node waits out its grace period, since the third copies can go nowhere.
