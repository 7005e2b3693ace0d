# A sound static failed for a pointer

An independent test of [the mended check of statics](../initialisation.md#after-020-ten-more-forms) found it. No release has it.

**How it showed.** A static that used `const double* data = weights.data();` failed the run.

**Cause.** No pointer that could change counted as a constant.

**The fix.** One counts while it has the value that it was declared with.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
