# Retraction was too slow

**How it showed.** Speeds of 1.5 and 1.9 both gave 1. An independent test of the solver and the libraries found it.

**The cause.** What was left of a segment took a whole step.

**The fix.** It takes one by chance, so that the mean is right. Handing the rest to the parent would have changed a stored message. More than a segment a step is refused.

**The test.** `test_library_rates.py`.

**What it cost.** The speed is right only on average.
