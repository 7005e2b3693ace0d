# Leaving `with` hid a failed run

**Found by** a reading of the code.

**How it showed.** A script went on as if the run had been stopped.

**Cause.** Only readers of the events raised the failure.

**Fix.** `__exit__` raises one that none has.

**Test.** `tests/system/test_python_readers.py`.

**Cost.** None.
