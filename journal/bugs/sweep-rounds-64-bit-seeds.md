# A sweep labelled its runs with rounded seeds

An independent test of Python and the exports found it.

**How it showed.** The coordinate had other seeds than were given.

**Cause.** NumPy makes floating-point numbers of a list with numbers on both sides of 2^63.

**Fix.** `array_of_labels` chooses the type of each coordinate.

**Test.** `test_a_sweep_keeps_its_seeds_and_labels` in `tests/system/test_python_values.py`.
