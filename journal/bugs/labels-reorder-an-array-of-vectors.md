# Labels such as x.0, y.0, z.0, x.1 were reordered

**Found by** a reading of the code.

**How it showed.** The vectors of an array got each other's numbers.

**Cause.** The axis counted before the item.

**Fix.** It counts last.

**Test.** `tests/system/test_python_readers.py`.

**Cost.** None.
