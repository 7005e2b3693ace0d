# An opened export gave columns of two steps

An independent test of Python and the exports found it.

**How it showed.** Ids were of step 10, and positions of step 20.

**Cause.** Each read opened the file by its name.

**Fix.** Each read checks that it is still the file that was opened. Holding all parts open could pass the limit on open files, and a column could no
longer be sent to another process.

**Test.** `test_an_opened_export_that_is_replaced_gives_no_rows_of_the_other` in `tests/system/test_python_readers.py`.
