# A box could begin one bit too high

An independent test of Python and the exports found it.

**How it showed.** An agent on its low face was left out.

**Cause.** CLI11 reads a double by way of long double.

**Fix.** `nearest_double` gives it the exact number, for `--box`, `--sample` and `--origin`.

**Test.** `test_a_box_begins_exactly_at_the_number_given` in `tests/system/test_values_in_files.py`.
