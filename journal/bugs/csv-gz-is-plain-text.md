# `--out cells.csv.gz` wrote plain text

An independent test of Python and the exports found it.

**How it showed.** pandas could not open it.

**Cause.** The ending was ignored.

**Fix.** The name of a compressed file is refused.

**Test.** `test_an_export_has_the_columns_and_the_form_that_were_asked_for` in `tests/system/test_meanings_of_exports.py`.
