# An abstract kind was blamed on abc

**Who found it.** An independent reading of the code.

**How it showed.** A model with an abstract base was refused with a line of Python's `abc`.

**The cause.** The caller of `__init_subclass__` was taken for the place of the class, and that is the metaclass.

**The fix.** Such frames are passed over. To make an abstract class is refused, as in Python.

**The tests.** `test_translated_objects.py`; `tests/cases/reports/abstract_kind_is_blamed_on_abc.py`.

**What it cost.** Nothing.
