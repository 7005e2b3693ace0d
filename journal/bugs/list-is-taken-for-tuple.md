# A list was taken for a tuple

**Who found it.** An independent test of models in Python.

**How it showed.** `ARRAY[[i, j]]` gave `ARRAY[i, j]`, and a list found a dictionary's tuple key where Python raises.

**The cause.** Both were one type in the translator.

**The fix.** A list has a type of its own, which is no key and no pair of indices. CPython gets real lists when it folds constants. See [the allow-list](../python-allow-list.md).

**The tests.** `test_translated_objects.py`; `tests/cases/python/list_is_taken_for_tuple.py`.

**What it cost.** Nothing.
