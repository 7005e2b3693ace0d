# Two whole numbers among rates were refused

**Who found it.** An independent test of models in Python.

**How it showed.** `{a: 0.5, b: 1, c: 2}[stage]` was refused, and accepted in another order.

**The cause.** Items were joined two by two, and two ints made one that is no constant.

**The fix.** Small ints among floats become floats that may be ints before any is joined.

**The tests.** `test_translated_objects.py`; `tests/cases/python/table_with_two_whole_rates_is_refused.py`.

**What it cost.** Nothing.
