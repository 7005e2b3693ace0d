# A fault turned `stop` into `stop --now`

An independent test of the cluster found it in 0.2.0.

**How it showed.** `halo stop` beside a frozen node threw step 360 away, printed step 0, and exited with 0.

**The cause.** A stopping run ended as soon as it had no epoch, and dropped its checkpoint.

**The fix.** A stop notes the step that the run has reached, and is pending until that is saved. The client repeats that step to a new coordinator. While the run waits, the command says why, and it fails if the run does. To fail at once, with the steps lost, would have been true too, but `--now` does that on request.

**Tests.** `kept_work_test.cpp`. The case `stop_drops_unannounced_checkpoint`.

**What it cost.** After a fault a stop takes as long as computing the lost steps again.
