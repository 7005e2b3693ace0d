# A job that the network had split recovered its cluster for ever

**Found by** a study of why `rescue_overlooks_machines_that_start_late` failed in 8 runs of 58.

**How it showed.** After the split the job gave `halo cluster recover` again and again, and announced and archived nothing more.

**Cause.** A watch on the far side shared the job's `known.toml`, and kept raising the saved step there. A `recover` gave up only the step that had been named so far. The job's next request brought a later one, which needed another.

**Fix.** The operator's word gives up the whole timeline: every step that is told with no more `losses` than the one that was missed. A later step that comes during the search keeps the search's first declaration.
What this side tells afterwards has more `losses`, so its own steps are still guarded.

A continued watch skipped the check for a later generation. If it had read the file again, the far side would have echoed the new count of losses with its own step, and so forced a third recovery. Such a watch is now checked like any request. This second cause comes from reading.

**Not chosen.** Having the job send one request that names no step. It matched an English sentence, helped no operator, and still needed a third recovery in 1 run of 20.

**Test.** `TwoSides.OneWordAlsoGivesUpTheStepsThatTheOtherSideSavesMeanwhile`, and the long case `jobs/split_job_recovers_for_ever`.

**Cost.** None.
