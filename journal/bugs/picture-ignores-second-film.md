# `picture` looked only in the first film

An independent test of Python and the exports found it.

**How it showed.** It said that a step had no frame.

**Cause.** The film was chosen without regard to the step.

**Fix.** The first film that has the steps is taken.

**Test.** `test_a_picture_is_of_whichever_film_has_the_step_and_has_the_cells_own_size` in `tests/system/test_python_readers.py`.
