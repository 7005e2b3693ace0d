# A name such as 9E10 was refused in a table

An independent test of the imports found it.

**How it showed.** The message said that it was '9e+10'.

**Cause.** A table is stored with each number in its shortest spelling, before the model is loaded, so that spelling makes no other run.

**Fix.** Such a name is found by its value. Keeping the spelling would have changed every stored table's identity.

**Test.** `test_a_name_in_a_table_may_look_like_a_number` in `tests/system/test_values_in_files.py`.

**Cost.** Two names that are one number, such as 1.1 and 1.10, are refused in a table.
