# A negative concentration was imported

An independent test of the imports found it.

**How it showed.** The first step then made mass from nothing.

**Cause.** A voxel had only to be finite.

**Fix.** It is refused, unless the files are the whole state of a run.

**Test.** `test_values_that_cannot_be_what_was_meant_are_refused` in `tests/system/test_meanings_of_exports.py`.
