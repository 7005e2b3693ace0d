# Statics were unchecked in a function that returns an enum

An independent test of [the mended check of statics](../initialisation.md#after-020-ten-more-forms) found it. No release has it.

**How it showed.** Each layout gave other bits.

**Cause.** The body of `enum Phase next() {` passed for that of an enum.

**The fix.** A parenthesis ends the search for an enum's body.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
