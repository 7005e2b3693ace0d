# `forget` did not wait for a paused reader after a rolling restart

An independent test of the operator's tools found it. The export failed when it was woken.

**Cause.** `forget` asked only for the readers that are connected to a member, and not for [the holds that nobody saw end](paused-reader-loses-step-in-rolling-restart.md).

**Fix.** It waits for those too, and says so. That made a stale hold matter: one whose reader ended while there was no coordinator for 30 s stayed on the list. Nodes now mark a listed hold that they saw break, until a coordinator has heard of it.

**Not chosen.** To wait only for some minutes would still delete under a reader that is paused for longer.

**Tests.** `UnseenHold.KeepsItsRunFromBeingForgottenUntilTheReaderWakesAndEnds`, `HeldSave.WhoseReaderEndsWhileThereIsNoCoordinatorHoldsNoForgetUp`, and [the case](../../tests/cases/operator/forget_deletes_under_paused_reader.py).

**Cost.** If the reader is killed while no node is connected to it, `forget` waits until the disks run short or all nodes restart at once. The message says so.
