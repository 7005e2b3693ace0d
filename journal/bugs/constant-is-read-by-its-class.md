# A constant's own method was passed over

**Who found it.** An independent test of models in Python.

**How it showed.** A dataclass that chose a method in `__post_init__` ran its class's, and a named tuple's own `__contains__` was ignored.

**The cause.** Any object was let in, methods were looked up only in the class, and every subclass of tuple counted as a tuple.

**The fix.** An object passes [the allow-list](../python-allow-list.md) only if it has no special method that could act in a rule. Its attributes are found by `inspect.getattr_static`.

**The tests.** `test_translated_objects.py`; `tests/cases/python/constant_is_read_by_its_class.py`.

**What it cost.** Nothing.
