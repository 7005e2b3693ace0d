# An interrupted sweep went on in a pool of processes

**Found by** a reading of the code.

**How it showed.** Python waited for whole runs.

**Cause.** A pool cannot cancel what it has queued, and only the sweep's own process ended its commands.

**Fix.** Workers on its machine end theirs when the sweep closes a file.

**Test.** `tests/system/test_sweeps.py`.

**Cost.** A thread in each worker. Those on other machines still finish their runs.
