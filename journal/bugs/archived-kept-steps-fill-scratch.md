# Kept steps filled the scratch disks, though they were archived

**Found by** reading the code; a script then showed it.

**How it showed.** The job stood still at step 8 of 20, waiting for room.

**Cause.** The nodes keep a kept step for as long as its run is there.

**Fix.** If its run lacks room and has three kept steps, the job stops it, archives and reads back all of it, has it forgotten, and submits the rest. A request to drop single steps would avoid the pause, but needs metadata that merges across timelines.

**Test.** `tests/cases/jobs/archived_kept_steps_fill_scratch.py`.

**Cost.** A pause for the archive and its import, each time. The lack of room is read from the text of the run's status.
