# A unique_ptr to an array did not compile

An independent test of the engine found it in 0.2.0.

**How it showed.** The compiler complained of text that the user had not written.

**Cause.** `double[]` passed for a member.

**The fix.** Names are sought after the template arguments. [Ten more forms](../initialisation.md#after-020-ten-more-forms) has the mechanism.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
