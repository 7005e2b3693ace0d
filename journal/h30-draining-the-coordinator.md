# H30: Draining the coordinator failed the run, or never ended

**How it showed.** If the other nodes lacked the memory, a drain of the coordinator failed the run and exited with 0, where that of any other node waits. And while the run was waiting for machines, such a drain never returned. An independent tester of the core found it.

**The cause.** A coordinator that leaves halts the run and hands it on. It asked only whether enough machines stayed for the copies, and its successor judged the run as a new one. With no epoch there was nothing to halt, so it never handed on.

**The fix.** It halts the run only if the state fits the nodes that stay, as for any other drain. Should the successor find otherwise, the run waits for machines. A run that is waiting for nodes is handed on as it is.

**The test.** `Resizing.SoDoesThatOfTheCoordinator` and `Resizing.TheCoordinatorCanBeDrainedWhileTheRunWaitsForMachines`.

**What it cost.** A run that is resumed on too little memory, while a drained node is still running, waits for machines and says so, where it used to fail.
