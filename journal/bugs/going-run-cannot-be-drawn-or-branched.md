# A run that went on could not be drawn or branched

An independent test of Python and the exports found it.

**How it showed.** The calls failed with "step N is not held".

**Cause.** Python asked for the latest step, and named it to a later command.

**Fix.** A branch lets the command find the step. A sweep archives it. A picture reads by number, and from an archive if the run has moved on
meanwhile; archiving first would copy a large run for each picture.

**Test.** `test_the_latest_step_of_a_run_that_goes_on_can_be_drawn_and_branched` in `tests/system/test_python_readers.py`.

**Cost.** One saved step in the temporary folder.
