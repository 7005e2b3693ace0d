# With clang++, a local that nothing reaches was not zero

An independent test of the new zeroing found it.

**How it showed.** `switch (k) { Cell child; case 0: ...}` gave the run other bits than the reference.

**Cause.** clang++ emits nothing for such a declaration.

**The fix.** It is zeroed as its function begins. Zeroing it at the jumps round its first use would lose its value in a loop.

**Test.** The case of this name, and `test_initialisation.py`.

**Cost.** None is known.
