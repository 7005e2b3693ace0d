# A silent loss dropped the unannounced checkpoint

An independent test of the cluster found it in 0.2.0.

**How it showed.** A machine died without a word, and the run went back past all its checkpoints.

**The cause.** A peer reported it as unreachable before the coordinator had dropped it.

**The fix.** As for [a joiner that fails](failed-joiner-costs-earlier-steps.md).

**Tests.** `kept_work_test.cpp`.

**What it cost.** None.
