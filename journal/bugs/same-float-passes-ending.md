# The same float made a branch

**Found by** an independent test of the fixes.

**How it showed.** With `np.float32(0.05)` for `0.05f`, a run went past its ending.

**Cause.** The value in force was the double that was given.

**Fix.** It is now that of the float that the model gets.

**Test.** `tests/cases/clients/same_float_passes_ending.py`.

**Cost.** None. The model gets the same bits.
