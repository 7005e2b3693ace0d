# SONATA had a sparse column as bytes

An independent test of the fixes of files found it.

**How it showed.** 300 became 44. No release had this.

**Cause.** Its values stayed objects, which were cast as an empty column is.

**Fix.** It is made dense first, and only bools and empty columns are cast.

**Test.** `test_sonata_has_numbers_as_numbers_and_text_as_text` in `tests/system/test_python_values.py`.
