# A second every dropped the first

An independent test of the science found it in 0.2.0.

**How it showed.** `.every(10, 5).every(70, 6)` gave 6 doses and not 30.

**Cause.** A trigger has one period, which was overwritten.

**The fix.** It is refused, with what to write.

**Test.** `test_model_state.py`.

**Cost.** None is known.
