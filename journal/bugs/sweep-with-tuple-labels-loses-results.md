# Tuples as labels lost a sweep's results

An independent test of Python and the exports found it.

**How it showed.** xarray raised an error after the last run.

**Cause.** NumPy made two dimensions of the labels.

**Fix.** As in [sweep-rounds-64-bit-seeds](sweep-rounds-64-bit-seeds.md).

**Test.** `test_a_sweep_keeps_its_seeds_and_labels` in `tests/system/test_python_values.py`.
