# NumPy's numbers were taken for Python's

**Who found it.** An independent test of models in Python.

**How it showed.** A hash with a salt from an array, and `abs` of two comparisons added, gave other numbers. In `rates`, a division of NumPy's by zero counted as NaN, where Python has infinity.

**The cause.** Constants were converted at once, and a guard for the whole model knew two of the differences.

**The fix.** Each value knows whether it is NumPy's. See [the allow-list](../python-allow-list.md).

**The tests.** `test_translated_objects.py`; `tests/cases/python/numpy_number_is_taken_for_pythons.py`, `tests/cases/reports/numpy_constant_changes_what_integrate_gives.py`.

**What it cost.** Nothing.
