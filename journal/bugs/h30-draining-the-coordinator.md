# H30: Draining the coordinator failed the run, or never ended

**How it showed.** If the other nodes lacked the memory, a drain of the coordinator failed the run and exited with 0, where that of any other node waits. And while the run was waiting for machines, such a drain never returned. An independent tester of the core found it.

**The cause.** A coordinator that leaves halts the run and hands it on. It asked only whether enough machines stayed for the copies, and its successor judged the run as a new one. With no epoch there was nothing to halt, so it never handed on.

**The fix.** It halts the run only if the state fits the nodes that stay, as for any other drain. If the halted state then does not fit after all, the run waits for machines. A run that is waiting for nodes is handed on as it is.

**The test.** `Resizing.SoDoesThatOfTheCoordinator` and `Resizing.TheCoordinatorCanBeDrainedWhileTheRunWaitsForMachines`.

**The attack.** An independent tester lost a second machine during the hand-over, and the successor still failed the run as a new one. The record already shows whether a run has had an epoch since it became active, and the launcher now goes by that:
`Resizing.ARunThatIsBeingHandedOnWaitsForALostMachine`.

**What it cost.** The drain of a coordinator now waits, as others do, while the state would fill more than nine tenths of the nodes that stay.
