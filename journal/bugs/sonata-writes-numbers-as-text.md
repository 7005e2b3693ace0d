# SONATA had weights as text

An independent test of Python and the exports found it.

**How it showed.** A column of the type Float64 was written as `b'0.5'`.

**Cause.** pandas gives nullable types as objects, which were taken for text.

**Fix.** `with_plain_types` converts every column before a file is made. A missing number is NaN, and missing text is empty.

**Test.** `test_sonata_has_numbers_as_numbers_and_text_as_text` in `tests/system/test_python_values.py`.
