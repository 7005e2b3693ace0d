# W16: A run at rest told no recoveries

**How it showed.** `halo watch` of a local run told its recoveries while it ran, and none afterwards. An independent tester of the clients found it.

**The cause.** The folder's history was read for saved steps only.

**The fix.** All announcements are read. A watch that began with the nodes and ends with the folder leaves out those that it has told.

**The test.** `test_a_run_at_rest_tells_its_recoveries` in `test_consistent_answers.py`.

**What it cost.** Nothing.
