# A local that a `case` skipped was not zero if it was added to

An independent test of the engine found it.

**How it showed.** `sum = sum + x` read an old value with clang++.

**Cause.** halo took the assignment for its first use.

**The fix.** The compiler now [zeroes by construction](../initialisation.md#zero-by-construction), and that reader of tokens is deleted.

**Test.** The case of this name, and `test_initialisation.py`.

**Cost.** None is known.
