# A stored setting had 32 bits only in the translation

**Who found it.** An independent test of models in Python.

**How it showed.** `self.model.contact.adhesion * 0.3` was rounded in a run, and not under CPython.

**The cause.** The library's dataclasses kept what they were given, and the C++ has the declared type. An int in a `float` setting differed likewise.

**The fix.** Settings convert their numbers when they are made.

**The tests.** `test_translated_mistakes.py`; `tests/cases/python/stored_setting_is_read_as_f32.py`.

**What it cost.** A rule that reads a setting of a constant `Contact` now computes with 32 bits too, so its bits change.
