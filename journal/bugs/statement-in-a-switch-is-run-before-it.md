# A statement in a switch was run before it

An independent test of the fixes after 0.2.0 found it. No release has it.

**How it showed.** `[[likely]] return base;` made every case return `base`, in the reference too.

**Cause.** After an attribute it passed for a declaration, which is moved before its `switch`.

**The fix.** Attributes are skipped. What is moved is also put in a struct, where only a declaration compiles.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
