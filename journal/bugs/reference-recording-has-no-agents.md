# The reference's recording had a saved step with no agents

An independent test of Python and the exports found it.

**How it showed.** `halo status` gave an empty digest.

**Cause.** Its metadata names the last recorded step as the last saved one.

**Fix.** `status_of_archive` gives such a folder no saved step, also if an earlier release wrote it.

**Test.** `test_a_recording_of_the_reference_has_rows_and_no_saved_step` in `tests/system/test_python_readers.py`.
