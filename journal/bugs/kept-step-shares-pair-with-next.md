# A kept step shared a pair of machines with the next save

An independent test of the cluster found it in 0.2.0.

**How it showed.** With `--keep-every`, the loss of two machines of four took steps 200 and 300, and the run began anew.

**The cause.** Only a save that was not kept counted as the one before the last.

**The fix.** The policy takes the kept step for it, which then gets a third copy of such shards.

**Tests.** The case `kept_step_shares_pair_with_next`.

**What it cost.** Those copies stay with the kept step. They are made only where room is ample.
