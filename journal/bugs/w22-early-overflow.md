# W22: maths functions gave infinity where the answer is finite

**How it showed.** `halo::log1p(1e308)` was infinite, and so were `sinh` and `cosh` of 710. An independent tester of the core found it.

**The cause.** [SLEEF](../portable-maths.md) 3.5.1 overflows on the way to some answers that a `double` can hold. We then compared all 23 functions with libm's `long double`, at 600,000 arguments each, most
of them at the ends of the range. There are no versions for `float`, which is widened first.

| | Was infinite |
| --- | --- |
| `log1p` | Above 1e307 |
| `sinh`, `cosh` | From 709.783 to 710.476, of either sign |
| `exp`, `pow` | Where the answer is within 2 parts in a million of the largest number |
| `lgamma` | From 2.5563e305 to 2.5600e305 |
| `tgamma` | At its last argument, 171.6243769563027 |

**The fix.** If one of these gives infinity, `halo/math.hpp` computes it again from a smaller argument, with SLEEF and the four operations. So no finite result changes, and the new ones are the same everywhere.
They are within about one unit in the last place, and those of `pow` within two.

**The test.** `Math.IsInfiniteOnlyWhereTheAnswerIs`, which also asks for infinity from the next argument on, and four more pinned ranges.
`GivesTheSameBitsInEveryLaneOfEveryWidth` had asked for SLEEF's false infinities. It still asks for all its other bits.

**What it cost.** A comparison in each call of the seven. A saved run keeps its plug-in, and so its infinities.

## Digits lost at negative arguments

**How it showed.** The same comparison found `tgamma` off by up to 1% below -170, with the wrong sign on its zeros, and `lgamma` without any right digit next to its zeros, which lie from -2 to about -17.

**The cause.** SLEEF passes through numbers below the normal range in the first, and subtracts nearly equal logarithms in the second.

**The fix.** There alone, both come from 1 / Γ(x) in 128 bits: a product that brings x to within a half of 0, times a Taylor series. Against libquadmath, at about two million arguments from -200 to 3,
and at the 400 numbers around each zero, no result is off by more than one unit in the last place, with g++ or clang++.

**The tests.** `Math.TgammaKeepsItsDigitsFarBelowZero` and `Math.LgammaKeepsItsDigitsNearItsNegativeZeros`. `GivesTheSameBitsInEveryLaneOfEveryWidth` no longer asks for SLEEF's bits in those two ranges, and still asks for the same bits in every lane.

**What it cost.** Results change for `tgamma` below -170, and for `lgamma` below -2 where it is within 1/16 of 0. A call there takes some hundred operations in software.

`erf`, `atan2` and `hypot` are off by up to 1.6 units where the answer is below 1e-307, which is within what [the API](../../docs/api.md) promises.
