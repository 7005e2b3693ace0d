# A sorted frame's links led to other agents

An independent test of the imports found it.

**How it showed.** They meant its row numbers, as in a table from R.

**Cause.** An index without a name was dropped.

**Fix.** As in [index-called-ID-is-dropped](index-called-ID-is-dropped.md).

**Test.** `test_rows_that_may_be_meant_by_their_labels_are_refused` in `tests/system/test_python_values.py`.
