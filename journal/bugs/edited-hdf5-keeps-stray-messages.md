# An edited HDF5 export was refused for its messages

An independent test of the imports found it.

**How it showed.** The same edit of a CSV export was taken.

**Cause.** Only the checksums of CSV told of an edit.

**Fix.** Any HDF5 export loses the messages to agents that it lacks.

**Test.** `test_the_messages_of_an_export_reach_only_its_own_agents` in `tests/system/test_meanings_of_exports.py`.
