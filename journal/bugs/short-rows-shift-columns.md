# A name too many shifted a table's columns

An independent test of the fixes of files found it.

**How it showed.** With an unquoted comma in the first name, oxygen got the value of glucose. No release had this.

**Cause.** The fix of [PhysiCell Studio's file](physicell-studio-cells.md) took the surplus names to be the last.

**Fix.** A table must fill every column. So must a file of agents, if a name that is ignored comes before a field that is not filled.

**Test.** `test_a_name_too_many_before_the_models_columns_is_refused` in `tests/system/test_values_in_files.py`.
