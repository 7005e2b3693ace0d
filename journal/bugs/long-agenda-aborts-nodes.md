# One broken connection aborted the nodes of a long run

An independent test at the system's limits found it in 0.4.0. A run with 500 readings was 18,000 steps past its last announced step. One connection broke, and every node but the coordinator aborted.

**Cause.** A held node put its whole agenda into each heartbeat, with the readings of every step since that save. Past 64 MiB, a check in the network ended the process. Any other long message would have done the same.

**Fix.** The network cuts a long message into pieces, and no longer has that check. We first meant to fail the connection instead, but a node whose every heartbeat is too long would then be silent for good.
The agenda is also [counted and bounded](../one-base-step.md), and a node sends it only until the coordinator has it.

**Tests.** `NetworkContract.CarriesAMessageThatIsTooLongForOnePiece`, `LongIntervals.ManyReadingsMakeNoLongMessage`, `LongIntervals.AnAgendaIsSentOnceThoughTheRunWaits`, and [the case](../../tests/cases/limits/one_fault_crashes_all_nodes_of_long_run.py).

**Cost.** The protocol has changed. A message of over 64 MiB is copied once more on each side.
