# H33: A kept step that has lost every copy is not recomputed while a run is active

**How it showed.** While any run was active, `export` and `verify` of such a step failed with "no sound copy is left", for as long as they were tried. That reads as a final loss, but after `halo stop` the step
was back in 30 s. The check of the promises found it, against P17.

**The cause.** The historian interrupts a run only for a client that waits, and clients can wait only for chapters.

**What changed.** A reader of a cluster that cannot read a save now says that it is recomputed, and how to let that happen.

**What is open.** It is still not recomputed while a run is active. A request for the catalogue does not say which step is wanted. To take every such request for a wish would let the live page interrupt a run, for
a step that nobody reads, and perhaps for as long as the whole run took. So a fix changes the protocol: `Catalogue` names a step, a reader that has failed asks again with it, and the reception
holds that request out as for a chapter. `Historian::may_interrupt_for` then admits the gaps that were asked for. The recomputed save has other pieces, so the reader begins anew. This has not been tried.

**The test.** `test_a_reader_of_a_lost_step_is_told_what_brings_it_back`, and `test_a_lost_step_is_recomputed_for_a_reader_while_a_run_is_active`, which is expected to fail.
