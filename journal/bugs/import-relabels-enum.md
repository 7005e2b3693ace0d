# An import gave an extended enum other meanings

An independent test of the imports found it.

**How it showed.** Every ill agent became exposed.

**Cause.** The provenance's names were never read.

**Fix.** Numbers are refused if a name has moved. Translating them would translate twice for a user who has done it already.

**Test.** `test_an_export_is_not_put_into_other_voxels_enums_or_parameters` in `tests/system/test_meanings_of_exports.py`.
