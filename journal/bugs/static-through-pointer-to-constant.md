# A static kept its first caller's choice through a pointer

An independent test of the engine found it in 0.2.0.

**How it showed.** Four nodes differed from the reference.

**Cause.** `const Line*` passed for a constant.

**The fix.** A pointer counts as constant only while it has the value that it was declared with. [Ten more forms](../initialisation.md#after-020-ten-more-forms) has the mechanism.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
