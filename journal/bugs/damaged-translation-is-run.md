# A damaged translation in the cache was run

**Who found it.** An independent test of models in Python.

**How it showed.** After one flipped bit there, the same file gave 0.725 for 0.625.

**The cause.** A file of the right name was trusted, although the text was at hand.

**The fix.** It is compared, and written again.

**The tests.** `tests/cases/python/damaged_translation_is_run.py`.

**What it cost.** Nothing.
