# `frames([7])` refused a kept step

**Found by** a reading of the code.

**How it showed.** The run had a film that lacked it.

**Cause.** All steps came from the film.

**Fix.** Those that it lacks come from the kept steps.

**Test.** `tests/system/test_python_readers.py`.

**Cost.** None.
