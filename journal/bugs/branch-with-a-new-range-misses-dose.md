# A branch with a new range missed its dose

**Found by** an independent test of the fixes.

**How it showed.** The edit raised a dose and its least value, and the arm was its control, with exit code 0.

**Cause.** The control did not load with the origin's value, and that failure counted as an effect.

**Fix.** Such a value is tried as a part of the edit, against the origin's plug-in.

**Test.** `tests/cases/archives/branch_with_a_new_range_misses_dose.py`.

**Cost.** The model is loaded once or twice more.
