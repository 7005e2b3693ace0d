# A class method got its base class through super()

**Who found it.** An independent test of models in Python.

**How it showed.** `super().cycle_hours()` read the base's 24 hours for the kind's 8.

**The cause.** The class in which the method was found was also the one to which it was bound.

**The fix.** One lookup serves `self` and `super()`, and always binds to the receiver's own class.

**The tests.** `test_translated_objects.py`; `tests/cases/python/super_gives_class_method_the_base.py`.

**What it cost.** Nothing.
