# A static from constant structured bindings failed

An independent test of the engine found it.

**How it showed.** The run failed with g++, and the model did not compile with clang++ 14.

**Cause.** Bindings did not count as constants, and that compiler cannot capture one by default.

**The fix.** They count, and are captured by name.

**Test.** The case of this name, and `test_initialisation.py`.

**Cost.** None is known.
