# A sound switch did not compile

An independent test of the fixes after 0.2.0 found it. No release has it.

**How it showed.** `v = c ? Vec3{} : heading * speed;` in a case gave a compiler's error.

**Cause.** The end of the expression passed for a declaration.

**The fix.** A type must begin with a word, and the search for a `?` skips braces.

**Test.** `test_initialisation.py`.

**Cost.** None is known.
