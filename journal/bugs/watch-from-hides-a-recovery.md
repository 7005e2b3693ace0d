# `watch --from` hid a recovery

An independent test of the cluster found it in 0.2.0.

**How it showed.** A watch from step 300 told steps 300 and 310, but not the recovery to step 200 between them.

**The cause.** A recovery was chosen by the step that it went back to.

**The fix.** It goes with the saved step before it in the history.

**Tests.** The case.

**What it cost.** None.
