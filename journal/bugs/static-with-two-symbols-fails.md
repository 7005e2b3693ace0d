# A static with two symbols failed the run

An independent test of the engine found it, in a check that was added after 0.2.0.

**How it showed.** With g++ 14, a sound static "changed what all agents share".

**Cause.** g++ gave it a second symbol, in an older spelling, which stayed watched.

**The fix.** A static is allowed by its address.

**Test.** The case of this name.

**Cost.** None is known.
