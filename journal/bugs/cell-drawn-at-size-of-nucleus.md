# A cell was drawn at the size of its nucleus

An independent test of Python and the exports found it.

**How it showed.** Cells of radius 4 were 1 wide, on the page and in Python.

**Cause.** Any `diameter` came before `radius`, also a part's.

**Fix.** A kind's own field comes first.

**Test.** `test_a_picture_is_of_whichever_film_has_the_step_and_has_the_cells_own_size` in `tests/system/test_python_readers.py`.
