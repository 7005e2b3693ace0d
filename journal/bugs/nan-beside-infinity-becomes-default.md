# Nan beside infinity becomes default

An independent test of the fixes for Python found it. A field is given as a list that has NaN, and infinity or a number above 9e15; the NaN silently becomes the model's default.

**Cause.** The fix for [64-bit numbers](list-of-64-bit-numbers-is-refused.md) made objects of any list with a large number, and among objects NaN is a gap. No release had this.

**Fix.** Only lists of whole numbers are taken so.

**Test.** `imports/nan_beside_infinity_becomes_default`. **Cost.** None.
