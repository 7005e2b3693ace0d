# L11: A refused `--overwrite` had deleted the run

**How it showed.** `halo run --overwrite` exited with 2, for an import with a position outside the world or an id twice, for too many kept steps, or for a damaged `--from`.
The folder's finished run was gone. An independent tester of the clients found it.

**The cause.** The files were deleted once the model and its parameters were accepted. The first state and the limits are checked only while the nodes take the submission.

**The fix.** The run's files are renamed (`RunFolder::set_aside`), and deleted only when the nodes have accepted the new one. After any error they are put back. `run.json` goes last and returns first,
so the next `halo run` or `halo resume` can tell how far a killed command had got. To check everything beforehand was passed over: it would miss the next check that is added, and a full disk.

**The test.** `test_an_overwrite_that_...` in `test_reuse.py`.

**What it cost.** The disk must hold the old run and the new first state together. After a kill, commands that only read see no saved step until one of those two has put the run back.

**An attack** by another tester, with some 130 kills and errors at renamings, syncs and removals, always left one of the two runs whole. It showed one more cost: with under 128 MiB free, the vaults'
reserve, the new run is not accepted, and the old one must be removed by hand. A run that is accepted and then fails, as for too little memory, has replaced the old one.
