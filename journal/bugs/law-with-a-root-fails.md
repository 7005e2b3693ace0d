# A law with a power below 1 always failed

**How it showed.** It overdrew a trace far ahead of a front, with any sub-steps. An independent test of the solver and the libraries found it.

**The cause.** Such a law takes an ever larger share of an ever smaller value, and the test had no floor.

**The fix.** An overdraft below 2^-20 of the largest value empties the voxel. Otherwise the advice is for the largest overdraft.

**The test.** `law_with_a_power_below_one_always_fails.py`. `ALawWithARootMayHaveAProduct` shows what is left.

**What it cost.** One more reduction in each sub-step with reactions. At first products gained the overdraft, and an independent test made 17 times too much that way. Reactions with products therefore still fail.
