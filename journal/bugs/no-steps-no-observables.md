# A run with no step lacked its observables' columns

An independent test of Python and the exports found it.

**How it showed.** `observables().infected` raised an error.

**Cause.** The header came from the first row.

**Fix.** Without a row it comes from the model.

**Test.** `test_an_export_has_the_columns_and_the_form_that_were_asked_for` in `tests/system/test_meanings_of_exports.py`.
