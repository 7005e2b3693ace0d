# `--skip-lines` did not reach the grids

An independent test of the imports found it.

**How it showed.** The refusal advised giving that option.

**Cause.** Only two options of the dialect were passed on.

**Fix.** All three are.

**Test.** `test_a_title_is_skipped_in_the_grids_too` in `tests/system/test_values_in_files.py`.
