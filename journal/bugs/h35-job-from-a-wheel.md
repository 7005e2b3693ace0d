# H35: The Slurm job starts no node with a wheel's `halo`

**How it showed.** The job held its machines for 77 s and failed, though the documents say that an installed wheel serves. An independent tester of the operator's tools found it.

**The cause.** The job looks for `job-node` beside the folder of the `halo` command, and pip's command is not in the engine's folder.

**The fix.** The wheel has pip install the cluster's scripts there too.

**The test.** `test_the_slurm_job_finds_its_node_script_...` in `test_package.py`.

**What it cost.** Three more small files in an environment's `share`.
