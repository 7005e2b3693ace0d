# `rdtsc`, inline assembly and `mprotect` passed unseen

The manual listed them among what halo cannot see.

**How it showed.** A rule could read the processor's clock, have `rcpss` after a `;` in an `asm`, or count in memory that `mprotect` had opened. Each ended with exit code 0.

**Cause.** Those instructions were not listed, and an instruction was found only after a tab. Only writable mappings went into the model's heap.

**The fix.** Inline assembly is cut into statements, and instructions that ask the machine are refused. Every anonymous mapping without a fixed address is frozen, and `mprotect` leaves frozen memory as it is.

**Test.** `test_unseen_mistakes.py`, which also has expected failures for what is left.

**Cost.** A file that times itself with `rdtsc` must declare outside calls.
