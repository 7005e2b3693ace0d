# VTKHDF showed one kind's field as 0

An independent test of Python and the exports found it.

**How it showed.** Dead cells were alive in the array `phase`.

**Cause.** Of two fields with one name and different types, the first got the plain name.

**Fix.** Each gets the name of its kind after it.

**Test.** `test_vtk_shows_no_kind_a_zero_for_a_field_that_it_has_in_another_type` in `tests/system/test_meanings_of_exports.py`.

**Cost.** A kind that lacks a whole-number field altogether still has 0 there, since VTK has no missing whole number.
