# A tiny range lost pairs

An independent test of the engine found it in 0.2.0.

**How it showed.** A float term with a range of 1e-30 found none of 2000 agents on the same points.

**Cause.** The squared range was 0 as a float.

**The fix.** Doubles decide if the range is under one fixed-point unit.

**Test.** `test_extreme_models.py`.

**Cost.** None is known.
