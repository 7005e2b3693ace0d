# A fading injection was lost between advances

**How it showed.** The tissue got 11 times the dose, or 10^-4 of it. An independent test of the solver and the libraries found it.

**The cause.** An advance reads the curve once, and only a value of exactly 0 counted as lost.

**The fix.** The run fails, and says to lower `every`, if a falling curve's value is off its mean by a factor of two. Using the mean would change what a hold is documented to do.

**The test.** `fading_injection_is_lost_between_advances.py`.

**What it cost.** A pass over the grid at each firing, if `every` is above 1.
