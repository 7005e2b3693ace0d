# A `catch` hid the check of a static

An independent test of the engine found it.

**How it showed.** Every agent took the model's fallback, with exit code 0.

**Cause.** The check threw an exception through the model's code.

**The fix.** It now faults, as a write to shared memory does.

**Test.** The case of this name, and `test_initialisation.py`.

**Cost.** None is known.
