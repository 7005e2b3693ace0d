# Two private attributes were one

**Who found it.** An independent test of models in Python.

**How it showed.** A model and its base each stored `self.__rate`, and both read the later one.

**The cause.** Python mangles such names, and the translator read them as written.

**The fix.** They are refused. To mangle the tree would have been one more copy of a rule of Python's.

**The tests.** `test_translated_mistakes.py`; `tests/cases/python/private_names_are_one_attribute.py`.

**What it cost.** A model that had such a name in only one class ran rightly, and must now rename it.
