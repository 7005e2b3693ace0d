# Vectors that stood in columns were scrambled

An independent test of the imports found it.

**How it showed.** The shape (n, 3, 2) was read as (n, 2, 3).

**Cause.** Only the product of a row's sides was checked.

**Fix.** The last axis must hold whole vectors or ids.

**Test.** `test_values_that_cannot_be_what_was_meant_are_refused` in `tests/system/test_meanings_of_exports.py`.

**Cost.** Three vectors in columns cannot be told from three in rows.
