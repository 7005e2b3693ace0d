# An imported run went on with the model's defaults

An independent test of the imports found it.

**How it showed.** It passed for a continuation, and had other results.

**Cause.** Only the digest was compared.

**Fix.** The provenance lists the settings. A whole export at a later step than 0 is refused unless each is given again, with any value. They are not
inherited, since an export holds no table or image.

**Test.** `test_an_export_is_not_put_into_other_voxels_enums_or_parameters` in `tests/system/test_meanings_of_exports.py`.

**Cost.** A CSV export of 0.2.0 or earlier is not checked.
