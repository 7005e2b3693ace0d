# A dict of DataArrays was paired by place

An independent test of the fixes of files found it.

**How it showed.** Each cell got another's level, and the ids were dropped.

**Cause.** Only the labels of Series were compared.

**Fix.** Those of DataArrays are too.

**Test.** `test_rows_that_may_be_meant_by_their_labels_are_refused` in `tests/system/test_python_values.py`.
