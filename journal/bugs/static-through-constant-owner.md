# A static kept draws that were made through a const unique_ptr

An independent test of [the mended check of statics](../initialisation.md#after-020-ten-more-forms) found it. 0.2.0 has it too.

**How it showed.** Each layout gave other bits.

**Cause.** A constant stood for its declaration, though what it owned had changed.

**The fix.** What a pointer or a smart pointer can write must be frozen. A pointer inside another object is still not followed.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
