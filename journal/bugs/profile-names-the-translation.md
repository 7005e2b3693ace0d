# The profile named lines of the translation

**Who found it.** An independent test of models in Python.

**How it showed.** Arithmetic on ints was charged to a C++ file in the cache.

**The cause.** Its helpers are part of the translation, and so counted as the model's lines.

**The fix.** Where a line of Python is among the inlined calls, only such lines count. A `#line` would have changed the text of every translation, and so the identity of every stored model.

**The tests.** `tests/cases/python/profile_names_the_translation.py`.

**What it cost.** Nothing.
