# `--fields step` left that field out of frames

An independent test of Python and the exports found it.

**How it showed.** The only such column was the frame's own.

**Cause.** The field is called `field.step` there.

**Fix.** The name chooses both.

**Test.** `test_an_export_has_the_columns_and_the_form_that_were_asked_for` in `tests/system/test_meanings_of_exports.py`.
