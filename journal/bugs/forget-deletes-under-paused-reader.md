# `forget` did not wait for a paused reader after a rolling restart

An independent test of the operator's tools found it. The export failed when it was woken.

**Cause.** `forget` asked only for the readers that are connected to a member, and not for [the holds that nobody saw end](paused-reader-loses-step-in-rolling-restart.md).

**Fix.** It waits 90 s for those too, and says so. That made a stale hold matter: one whose reader ended while there was no coordinator for 30 s stayed on the list. Nodes now mark a listed hold that they saw break, until a coordinator has heard of it.

**A wrong guess.** We first waited for as long as the hold lasted. An independent test of that fix showed [a `forget` that never ended](../../tests/cases/record/forget_waits_for_ever_for_ended_reader.py): a reader that wakes with little left to do ends before any node has seen it again.

**Not mended.** A reader that is woken after those 90 s [still fails](../../tests/cases/operator/forget_outwaits_long_paused_reader.py). The nodes could keep a forgotten run's files for it, but then those of one that has ended would stay too.

**Tests.** `UnseenHold.KeepsItsRunFromBeingForgottenUntilTheReaderWakesAndEnds`, `UnseenHold.WhoseReaderHasEndedHoldsAForgetUpOnlyForAWhile`, `HeldSave.WhoseReaderEndsWhileThereIsNoCoordinatorHoldsNoForgetUp`, and [the case](../../tests/cases/operator/forget_deletes_under_paused_reader.py).

**Cost.** `forget` takes 90 s if a reader has ended while no node was connected to it.
