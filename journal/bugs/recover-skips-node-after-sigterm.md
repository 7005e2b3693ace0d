# `recover` skipped a node that had once got SIGTERM

An independent test of the cluster found it in 0.2.0.

**How it showed.** `cluster recover` went on from old metadata, without the only machine that had a confirmed run.

**The cause.** SIGTERM asked the keepers for the same release as a drain, which lists the node as departed.

**The fix.** The request says that the node returns, and the keepers then do not list it.

**Tests.** The case `recover_skips_node_after_sigterm`.

**What it cost.** A machine that goes for good on SIGTERM must be named to a later `recover`, or be drained first.
