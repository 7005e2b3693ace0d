# H17: A local run that was resumed on more nodes lacked copies

**How it showed.** After `halo run --keep 10,20` and a short `halo resume --nodes 3`, `halo verify` exited with 1 for a missing copy, and went on doing so. An independent tester of the operator's tools found it.

**The cause.** One node keeps one copy. The nodes make the second ones in the background, and the command ended first.

**The fix.** The command copies such files before it starts the nodes, as it moves those of nodes that are left out.

**The test.** `test_a_run_that_is_resumed_on_more_nodes_has_all_its_copies` in `test_consistent_answers.py`.

**What it cost.** Such a resume begins later, by the time to copy the kept steps, which was not measured.

**An attack** by another tester showed that with three copies a damaged one could be the one that was copied. The copies are now mended from each other first, and that has a test.
