# `to_sonata` failed on missing text with pandas 3

An independent test of the installed wheel found it.

**How it showed.** h5py raised a TypeError, and half a file stayed.

**Cause.** `astype(str)` keeps gaps since pandas 3.

**Fix.** As in [sonata-writes-numbers-as-text](sonata-writes-numbers-as-text.md).

**Test.** `test_sonata_has_numbers_as_numbers_and_text_as_text` in `tests/system/test_python_values.py`.
