# Going on with another compiler only warned

**Found by** a review of the known limits.

**How it showed.** g++ and clang++ order two draws in one expression differently, so the run left its own bits.

**Cause.** The compiler was no part of any comparison.

**Fix.** halo picks the origin's family of compiler, and the other needs `--other-compiler`.

**Test.** `tests/system/test_identity.py`.

**Cost.** One more word on a machine that lacks the compiler.
