# check ignored recorded rows

**Who found it.** An independent test of models in Python.

**How it showed.** It said that CPython equals the reference although every row of a table differed.

**The cause.** It compared digests of states, which cover no rows.

**The fix.** Each step's result has the digest of its rows: for CPython, the other compiler and each layout.

**The tests.** `test_translated_commands.py`; `tests/cases/python/check_ignores_recorded_rows.py`.

**What it cost.** Nothing.
