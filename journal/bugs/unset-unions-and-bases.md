# Unions, some bases and a library's classes stayed unset

The manual admitted it, and a review of the promises counted it as a bug.

**How it showed.** A temporary held what earlier agents had left on the stack, so each layout gave other bits.

**Cause.** halo found members and constructors by reading tokens, and gave up on these.

**The fix.** The compiler now [zeroes by construction](../initialisation.md#zero-by-construction), and that reader of tokens is deleted.

**Test.** `test_initialisation.py`.

**Cost.** A g++ other than halo's own needs its headers for plug-ins. Building halo needs `gcc-12-plugin-dev`.
