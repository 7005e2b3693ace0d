# H32: A reader fails if its holders are drained and switched off

**How it showed.** A long `halo archive` failed when two machines were drained and switched off meanwhile, although its step had two copies. The same command was then refused, for the folder that it had left.
`export` and `--from` read in the same way. An independent tester of the operator's commands found it.

**The cause.** A reader learnt the holders once, at its start.

**The fix.** Before a reader gives a piece up, it asks the coordinator for the holders again, and goes on where it was if there are new ones. An archive that fails removes what it has written.
We did not make drains wait for readers: a series of readers could starve a drain, and each would wait 30 s after any export.

**The test.** `test_a_reader_follows_the_copies_of_machines_that_are_replaced` and `test_an_archive_that_failed_can_be_repeated`.

**What it cost.** The reader first waits its 30 s for the old holders. If the whole cluster is gone, it then waits for a coordinator too, and so fails later by `--timeout`, or 60 s.

**What is open.** A step that the run has passed, and that stays only for its reader, is not in the record, so a drain does not move it. `test_so_does_one_whose_step_the_run_has_passed` shows that.
The coordinator would have to keep the manifests of held steps, and learn them anew after a change of coordinator. And `halo verify` checks the copies that there were at its start, so it reports those of a machine that has left.

**A fault of the fix.** A reader of folders asked again too, and then called holders that it had not opened. Two tests of `MergedChapters` showed it. Only the reader of a cluster asks now.
