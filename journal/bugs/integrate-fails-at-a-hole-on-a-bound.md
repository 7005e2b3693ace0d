# `integrate` failed once a signal was used up on a bound that Python cannot divide by

**Who found it.** An independent test of the new sub-steps. 0.4.0 has it too.

**How it showed.** With 1 / (1 + K / x), a lower bound of 0 and a steady use of x, the run failed once x was gone.

**The cause.** The variable [stopped short of the hole](integrate-lands-in-a-hole.md). There it was not on its bound, so nothing held it.

**The fix.** That place counts as the bound.

**The test.** `reports/hill_term_fails_once_its_signal_is_used_up.py`.

**What it cost.** Nothing.
