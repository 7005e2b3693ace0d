# The live page showed a frame that no run had

An independent test of clients found it. Just after a new submission, the page drew no agents at a step that the run had not reached, and kept that picture.

**Cause.** The step came from the page's news, which were still of the earlier run, and the rows from whichever run was the latest.

**Fix.** A reading that opens another run than it was meant for is dropped.

**Test.** [The case](../../tests/cases/cluster/page_shows_frame_that_no_run_has.py). **Cost.** None.
