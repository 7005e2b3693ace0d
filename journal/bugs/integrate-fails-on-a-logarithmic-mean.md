# A formula with a logarithmic mean failed

**Who found it.** An independent test of the new sub-steps, before their release.

**How it showed.** With the rate (*y* - *x*) / log(*y* / *x*), a formula failed the run or took over a million calls. 0.4.0 took 16,000.

**The cause.** [Only a range that keeps away from 0 cleared a stretch](integrate-passes-a-driven-notch.md). Near a balance these ranges are 100 times too wide, so the halvings ran out, and each sub-step was shortened.

**The fix.** A stretch is also clear if it is smooth, and three samples in it keep away from 0 by more than they differ. Those calls now take 5,200 at most.

**The test.** `engine/formula_fails_on_a_logarithmic_mean.py` and `engine/formula_with_a_logarithmic_mean_crawls.py`.

**What it cost.** Three calls for each smooth stretch that its range does not clear.
