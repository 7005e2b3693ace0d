# W22: maths functions gave infinity where the answer is finite

**How it showed.** `halo::log1p(1e308)` was infinite, and so were `sinh` and `cosh` of 710. An independent tester of the core found it.

**The cause.** [SLEEF](portable-maths.md) 3.5.1 overflows on the way to some answers that a `double` can hold. We then compared all 23 functions with libm's `long double`, at 600,000 arguments each, most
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

**What was left.** The comparison also showed these, in finite results, which could not be mended without changing bits.

- `tgamma` below -170 loses digits: up to 1% near -177, where the answer is about 1e-309. Below -178 it gives 0 where the answer rounds to -0.
- `lgamma` near its zeros between -2 and -4 has a small absolute error, which is many units in the last place.
- `erf`, `atan2` and `hypot` are off by up to 1.6 units where the answer is below 1e-307.

The first two are open bugs. `Math.TgammaKeepsItsDigitsFarBelowZero` and `Math.LgammaKeepsItsDigitsNearItsNegativeZeros` show them, and are expected to fail. The third is within what [the API](../docs/api.md) promises.
