# A constant's own comparison was passed over

**Who found it.** An independent test of the change to models in Python.

**How it showed.** `UNSET == None` was false although its `__eq__` said true, and a `__gt__` that gave 2.0 counted as 1.

**The cause.** The allow-list let such methods in since CPython compares constants. But the translator answered for None itself, and took each result for a bool.

**The fix.** CPython compares any two constants that are no tuples, and its result is the value.

**The tests.** `test_translated_objects.py`; `tests/cases/python/constants_own_comparison_is_passed_over.py`.

**What it cost.** Nothing.
