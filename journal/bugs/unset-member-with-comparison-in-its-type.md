# A member with a comparison in its type stayed unset

An independent test of the engine found it in 0.2.0.

**How it showed.** Children got the stack's old contents, and each layout gave another digest.

**Cause.** `==` passed for an initialiser.

**The fix.** Names are sought after the template arguments. [Ten more forms](../initialisation.md#after-020-ten-more-forms) has the mechanism.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
