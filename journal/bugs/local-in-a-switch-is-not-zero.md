# A local in a switch was not zero

An independent test of the engine found it in 0.2.0.

**How it showed.** Children got the stack's old contents, and each layout gave another digest.

**Cause.** A `case` jumped past the place where the compiler zeroes it.

**The fix.** The declaration is moved before the `switch`. After a `goto`, the model is refused. [Ten more forms](../initialisation.md#after-020-ten-more-forms) has the mechanism.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
