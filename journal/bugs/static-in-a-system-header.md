# A static from its caller passed in a header under `-isystem`

The manual admitted it, and a review of the promises counted it as a bug.

**How it showed.** Each node kept another value. CMake gives an imported target's headers in that way.

**Cause.** halo checked only the files that the compiler did not mark as the system's.

**The fix.** It checks all but the compiler's, halo's and those of `/usr/include`. **A linked library is still not checked:** halo never sees its source, and at run time such a static looks like a lazy table.

**Test.** `test_initialisation.py`. `test_linked_libraries.py` shows what is open.

**Cost.** None is known.
