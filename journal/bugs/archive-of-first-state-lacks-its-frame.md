# An archive of an imported state lacked that step's frame

Found by an independent test of the cluster.

**How it showed.** A run from step 20 was archived before its first save. The archive's frames were empty, with exit code 0.

**Cause.** The nodes store that frame only with the first save, and the archive listed no rows.

**Fix.** The writer makes the frames from the state.

**Test.** `test_an_archive_from_before_the_first_save_has_the_frames_of_its_step` in `test_job_archives.py`.

**Cost.** The client reads that state once more.
