# A NumPy int changed CPython's draws

**Who found it.** An independent test of models in Python.

**How it showed.** With `every_staggered(np.int64(7))`, `interpret` differed from the run for 26 of 200 agents.

**The cause.** The methods that define the meaning under CPython did arithmetic of 128 bits on the argument as it came.

**The fix.** `@bound` converts NumPy's numbers for every method that takes a whole number.

**The tests.** `test_translated_objects.py`; `tests/cases/python/numpy_count_changes_cpythons_draws.py`.

**What it cost.** Nothing.
