# H16: `submit --from CLUSTER` ignored `--via` and `--timeout`

**How it showed.** After the keepers were replaced, the command failed after 60 s, although `--via` named a node. An independent tester of the operator's tools found it.

**The cause.** The origin was opened by its file alone.

**The fix.** It gets the command's `--timeout`, and its `--via` if it is the same cluster.

**The test.** `test_a_submission_looks_for_its_origin_...` in `test_own_addresses.py`.

**What it cost.** Nothing.
