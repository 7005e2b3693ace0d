# The copies that a killed job's tasks handed in blocked its chain

**Found by** an independent test of the batch jobs.

**How it showed.** The folder had the room that cluster.md asks for, and three copies of the last step filled it. No later job could fetch that step or write any archive.

**Cause.** Each machine hands in all that it has, and [those copies stay](killed-job-leaves-steps-only-on-scratch.md) until their step is archived.

**Fix.** If nothing can be fetched, copies that are equal byte for byte become hard links of one file, and the job tries again. It then asks its machines once more, since the copies may have left no room for the metadata files. Copies that differ both stay, since either may be the sound one.

**Test.** `tests/cases/jobs/handed_in_copies_block_the_chain.py`.

**Cost.** After a failed fetch the copies are read once. A file system without hard links still needs room for them all.

**Wrong guesses.** To gather again before the second try refills the room with the save before (10 failures of 10). Never to gather again failed 2 times of 14. With both, none of 24.
