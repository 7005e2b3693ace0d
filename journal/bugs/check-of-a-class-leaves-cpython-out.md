# check of a class left CPython out

**Who found it.** An independent test of models in Python.

**How it showed.** `halosim.check(Class)` had no row for CPython. With a table or an image, a file had none either.

**The cause.** The command got only the C++, and could not pass data to Python.

**The fix.** See [the hand-over](../python-handover.md).

**The tests.** `test_translated_commands.py`; `tests/cases/python/check_of_a_class_leaves_cpython_out.py`.

**What it cost.** Nothing.
