# A member named like a function stayed unset

An independent test of the engine found it in 0.2.0.

**How it showed.** Children got the stack's old contents, and each layout gave another digest.

**Cause.** `halo::unit` in a constructor's list passed for the member `unit`.

**The fix.** A qualified name is no member. [Ten more forms](../initialisation.md#after-020-ten-more-forms) has the mechanism.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
