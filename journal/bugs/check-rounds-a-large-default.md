# A default beyond 2^53 was shown rounded

**Who found it.** An independent test of models in Python.

**How it showed.** `describe` showed another salt, and `check` gave that to CPython and blamed halo.

**The cause.** A parameter travels as a double, and nothing refused a default that one cannot hold.

**The fix.** Such a default is refused. `check` passes on only the values that were given.

**The tests.** `test_translated_mistakes.py`; `tests/cases/python/check_rounds_a_large_default.py`.

**What it cost.** Such a salt must be a constant.
