# A sweep took two observables for a histogram

An independent test of Python and the exports found it.

**How it showed.** `oxygen_above_0.0` and `oxygen_above_0.1` became two bins.

**Cause.** Histograms were guessed from the names.

**Fix.** The labels list them.

**Test.** `test_units_and_bins_belong_to_the_columns_that_the_model_gave_them` in `tests/system/test_python_readers.py`.
