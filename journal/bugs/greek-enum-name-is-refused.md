# A name beyond ASCII was refused in a first state

An independent test of the imports found it.

**How it showed.** A cell of the type β could not be given back.

**Cause.** NumPy encodes as ASCII.

**Fix.** Text is encoded as UTF-8.

**Test.** `test_names_and_large_numbers_go_in_and_out_beside_a_kind_that_lacks_them` in `tests/system/test_python_values.py`.
