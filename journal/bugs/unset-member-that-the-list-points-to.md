# A member that the list pointed to stayed unset

An independent test of the engine found it.

**How it showed.** `Litter() : next(cells) {}` gave each layout other bits.

**Cause.** halo left out every member that the list mentioned.

**The fix.** The compiler now [zeroes by construction](../initialisation.md#zero-by-construction), and that reader of tokens is deleted.

**Test.** The case of this name, and `test_initialisation.py`.

**Cost.** None is known.
