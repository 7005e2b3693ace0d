# A constructor defaulted outside left members unset

An independent test of the engine found it in 0.2.0.

**How it showed.** Children got the stack's old contents, and each layout gave another digest.

**Cause.** It has no list to add to.

**The fix.** The members get `{}`. [Ten more forms](../initialisation.md#after-020-ten-more-forms) has the mechanism.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
