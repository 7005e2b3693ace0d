# Members stayed unset beside a base under an alias

An independent test of the engine found it in 0.2.0.

**How it showed.** Children got the stack's old contents, and each layout gave another digest.

**Cause.** `Base(...)` passed for a delegation.

**The fix.** Only the class's own names delegate. [Ten more forms](../initialisation.md#after-020-ten-more-forms) has the mechanism.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
