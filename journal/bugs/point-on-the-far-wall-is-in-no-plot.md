# A point on a far wall had no plot

An independent test of the engine found it in 0.2.0.

**How it showed.** `plot.contains` left out a cell on the ceiling, with no word.

**Cause.** Every upper face was open.

**The fix.** One that is a closed or absorbing wall belongs to the last plot.

**Test.** `test_extreme_models.py`.

**Cost.** None is known.
