# A static after a structured binding did not compile

An independent test of [the mended check of statics](../initialisation.md#after-020-ten-more-forms) found it. No release has it.

**How it showed.** The compiler complained of text that the user had not written.

**Cause.** In `const auto [x, y]`, `auto` passed for a name.

**The fix.** It is never one.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
