# A frozen results folder stopped the nodes

**Found by** reading the code; a script then showed it.

**How it showed.** While that folder took no write, the run stood still.

**Cause.** Each node wrote its log there, from its loop.

**Fix.** A node logs to a file in memory, and a thread of its task passes that on.

**Test.** `tests/cases/jobs/frozen_folder_stops_the_nodes.py`.

**Cost.** A machine that is lost takes the last 20 ms of its log along. The job's own events still wait for the folder, and so does the start of a node if the folder cannot even be read.
