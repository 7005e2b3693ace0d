# A stop that had been given up overtook a resume

An independent test of clients found it. `halo stop` timed out beside a frozen node, and `halo resume` then succeeded. When the node woke, the run stopped.

**Cause.** A resume of an active run changed nothing, and the coordinator still had the stop.

**Fix.** A resume drops the stops that are pending. A client that still waits for its stop asks again within a second, so that one comes after the resume.

**Tests.** `AbsentMachines.AStopThatWasGivenUp...`, and the case. **Cost.** None.
