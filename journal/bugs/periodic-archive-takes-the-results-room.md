# A periodic archive took the result's room

**Found by** reading the manual, which admitted it.

**How it showed.** In a folder with room for one archive, the result stayed on the scratch disks.

**Cause.** An archive was deleted only once a later one had been read back.

**Fix.** When the last archive fails, the job tries to allocate its size, and then that less the periodic archive's. If only the second succeeds, and all that the nodes hold reads as sound, `latest` goes back and the periodic archive is deleted. To reserve the room from the start would not do, since the state grows.

**Test.** `tests/system/test_job_losses.py`.

**Cost.** Until the last archive is written, the job's steps are only on the nodes.
