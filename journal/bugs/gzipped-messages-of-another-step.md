# An import delivered another step's messages

An independent test of the imports found it.

**How it showed.** They were in a compressed file of an earlier export.

**Cause.** A file that the provenance does not list passed if the agents had no column `export`.

**Fix.** Messages beside an export that left them out are refused.

**Test.** `test_the_messages_of_an_export_reach_only_its_own_agents` in `tests/system/test_meanings_of_exports.py`.
