# An empty list chose everything

An independent test of Python and the exports found it.

**How it showed.** `kinds=[]` gave every agent, and `export(fields=[])` every field.

**Cause.** `flags` left out an empty option, and to the command none means all.

**Fix.** `flags` turns no fields into only id and position, and refuses no kinds or steps.

**Test.** `test_an_empty_choice_is_not_all` in `tests/system/test_python_values.py`.
