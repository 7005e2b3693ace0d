# A joiner that failed cost the steps before it came

An independent test of the cluster found it in 0.2.0.

**How it showed.** A node whose firewall kept out one other joined at step 308, and the run began again at 0.

**The cause.** The checkpoint from before the join was kept only if the first report was of a lost node or a broken link. A run without `--save-every` stored nothing before a join.

**The fix.** A checkpoint stays until it is superseded, two restores of it have failed with no node lost, or saves keep failing beside it. Every run stores its state before a join.

**Tests.** `kept_work_test.cpp`. The case `failed_joiner_costs_earlier_steps`.

**What it cost.** One save before each join, and one more failed save before a checkpoint gives up its room.
