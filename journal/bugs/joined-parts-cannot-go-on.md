# Joined parts with only agents could not go on

An independent test of the imports found it.

**How it showed.** They were said to have no provenance.

**Cause.** Such an export has no column `export` to find it by.

**Fix.** A provenance in the same folder is taken if it has the agents' digest. Adding the column would have changed the format, and helped no earlier
export.

**Test.** `test_parts_that_have_only_agents_may_be_joined` in `tests/system/test_meanings_of_exports.py`.

**Cost.** One more reading of such a file.
