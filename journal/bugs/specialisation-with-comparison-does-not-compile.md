# A specialisation with a comparison did not compile

An independent test of the engine found it in 0.2.0.

**How it showed.** The compiler complained of text that the user had not written.

**Cause.** `>=` passed for a bracket, and so the class for a function.

**The fix.** Angle brackets in a class's head are not counted. [Ten more forms](../initialisation.md#after-020-ten-more-forms) has the mechanism.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
