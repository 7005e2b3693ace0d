# A second level of columns became a row

An independent test of the imports found it.

**How it showed.** The model read a well's number as its first oxygen.

**Cause.** `to_csv` writes a line for each level.

**Fix.** Such a frame is refused.

**Test.** `test_labels_that_cannot_be_used_are_refused` in `tests/system/test_python_values.py`.
