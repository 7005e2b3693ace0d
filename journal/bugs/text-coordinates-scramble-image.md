# An image's columns were sorted as text

An independent test of the imports found it.

**How it showed.** They came as 0, 1, 10, 11, 2.

**Cause.** pandas reads a file's header as text, and the coordinate was sorted as it was.

**Fix.** Text is read as numbers, or refused.

**Test.** `test_an_image_or_a_grid_is_placed_by_its_labels` in `tests/system/test_python_values.py`.
