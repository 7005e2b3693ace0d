# Following the log could delete a confirmed run

A review of what the manual admits found it in 0.2.0.

**How it showed.** The log names files of no run, for `halo forget`. If an absent machine had confirmed that run, it was forgotten there too. The manual only warned of it.

**The cause.** Nothing checked who was away.

**The fix.** Such a `forget` waits until every node that the keepers list is there, drained or declared gone.

**Tests.** `held_runs_test.cpp`. The simulator's operator now names a destroyed machine to `recover` when it forgets an upload, as the message asks (seed 10000001181).

**What it cost.** That wait.
