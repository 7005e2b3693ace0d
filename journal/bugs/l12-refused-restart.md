# L12: A job's node lost its data if a later start was refused

**How it showed.** `job-node` ended, and deleted the node's data, if `halo node` exited with 2. A restart does so if the shared disk with the cluster's file fails for a moment, which it may do for all nodes at once. The test shows it with a stand-in for `halo`. An independent tester of the clients, reading the code, found it.

**The cause.** Exit code 2 was taken for a mistake in the command, at any start.

**The fix.** The start is tried again if the node has stored anything. At first the starts were counted, and another tester lost step 2,800 of a real job,
since after a rule's crash a node starts again within its process.

**The test.** `test_a_node_that_has_run_keeps_its_data_...` in `test_slurm_job.py`.

**What it cost.** Nothing.
