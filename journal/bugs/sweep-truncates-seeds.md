# A sweep cut its seeds to whole numbers

An independent test of Python and the exports found it.

**How it showed.** Three replicates from `rng.random(3)` were all seed 0.

**Cause.** `int` was applied after the test for repeats.

**Fix.** A seed must be whole, and too small to have lost digits if it is a floating-point number.

**Test.** `test_a_sweep_keeps_its_seeds_and_labels` in `tests/system/test_python_values.py`.
