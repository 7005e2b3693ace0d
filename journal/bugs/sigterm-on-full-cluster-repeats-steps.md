# SIGTERM on a full cluster repeated steps

An independent test of the cluster found it in 0.2.0.

**How it showed.** A node whose memory the run needed stepped on for 25 s and ended, and the run began again at 0.

**The cause.** The save at a deadline was ordered only if the state fitted the other nodes.

**The fix.** The run [saves and waits](sigterm-beside-old-run-repeats-steps.md). `drain --within` saves at half of its time, and the node steps on, since its machine may stay.

**Tests.** `deadlines_test.cpp`. The case `sigterm_on_full_cluster_repeats_steps`.

**What it cost.** One save.
