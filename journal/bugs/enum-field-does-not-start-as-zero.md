# An enum's field did not start as zero

**Who found it.** An independent test of models in Python.

**How it showed.** With `infected = 1` written first, every agent began infected.

**The cause.** `zero_of` took the first member. The oracle shares it, so `halo check` agreed.

**The fix.** It takes the member 0. If there is none, the field needs a default.

**The tests.** `test_translated_mistakes.py`; `tests/cases/python/enum_field_does_not_start_as_zero.py`.

**What it cost.** An enum that is numbered with `auto()` needs a default even if each agent is given a value.
