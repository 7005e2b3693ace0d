# `integrate` passed narrower poles, and dips

**How it showed.** A share passed its total with a *K* below 10^-12, or below 10^-10 if the pole had several variables or moved. It was a known issue, from the tests of earlier fixes. A sweep for this fix showed that Hill's function of the rest was passed with a *K* of 10^-3.

**The cause.** The search asked for a rate four times the largest of nine samples. A dip has none, and nor has a pole on which a sample falls. A sub-step could also end beyond the balance, within the tolerance.

**The fix.** A spike is now any rough rise and fall by half of the rate's usual size. A variable's own move may not abruptly turn its rate against it. After either, sub-steps are implicit, since unstable explicit ones hopped across.

In 8 settings for each decade of seven systems, none was wrong down to 10^-14, and most below. **No whole fix exists.** The rates are a black box, and at a distance *d* a pole changes them by *K* / *d* of themselves. With 10^-33 only one double differs at all. Each further decade would cost every model ten times the samples.

**The test.** `APoleMayBeOnlyHundredsOfDoublesWide` and `ANarrowDipIsNotPassed` in `ode_test.cpp`. `APoleMayBeNarrowerThanTheGapBetweenTwoDoubles` shows what is left, unless the model [declares its bounds](../bounds-of-equations.md).

**What it cost.** Robertson's reactions take 1,968 calls for 1,880, and a narrow pole two to four times as many as before.
