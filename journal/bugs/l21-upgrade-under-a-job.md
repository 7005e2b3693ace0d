# L21: A Slurm job archives nothing if halo is upgraded under it

**How it showed.** The shared folder with halo was upgraded while a job ran. At its signal the job archived nothing, and all its steps went with it. An independent tester of the operator's tools found it.

**The cause.** The job calls `halo stop` and `halo archive` hours after it has started its nodes, and the new program spoke another protocol.

**The fix.** The job keeps a copy of the program that watches its run, with its libraries, and turns to that once the installed one differs.

**The test.** `test_a_job_archives_although_halo_is_upgraded_under_it` in `test_slurm_job.py`.

**What it cost.** About 50 MB of the first machine's scratch folder while it runs. A job that began with an earlier `job.sbatch` has no such copy, and nothing in this version can give it one: let those end before you upgrade.
A node that restarts after the upgrade cannot join, and counts as lost.

**A first form** compared only the watching program's own file, and so missed an upgrade that switches a link, which was the first case. It also kept its copy beside the results, where it could fill the disk and fail the archive.
Two further testers found those. The copy is now in the scratch folder, is given up if it does not fit or run, and is used as soon as the command's path or the program changes.
