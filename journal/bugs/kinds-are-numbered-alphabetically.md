# Kinds were numbered in alphabetical order

An independent test of the imports found it.

**How it showed.** Immune cells whose targets were 1 and 2 targeted each other.

**Cause.** HDF5 lists groups by name.

**Fix.** Python gives each kind an attribute `place`. Without it, links by number among several kinds without ids are refused.

**Test.** `test_kinds_are_numbered_in_the_order_given` in `tests/system/test_python_values.py`.

**Cost.** Such first states get other ids, and so other random numbers.
