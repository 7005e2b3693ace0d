# W29: A `Run` answers with the results of the run that has overwritten it

**How it showed.** A notebook made two runs in one folder with `overwrite=True`, and compared them. The first `Run` gave the second's results. An independent tester of the clients found it.

**The cause.** A `Run` on this machine knew only its folder.

**The fix.** It notes the run's id when it is made, and names that to every command that reads. Another run in the folder gives `BadInput`.

**The test.** `test_a_run_that_was_overwritten_...` in `test_notebook.py`.

**What it cost.** One `halo status` for each run. The old `Run` is refused even if the new run is the same again.
