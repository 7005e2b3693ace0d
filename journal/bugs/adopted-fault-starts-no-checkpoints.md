# A fault that was adopted started no checkpoints

An independent check of clients' records found it in 0.4.0. A run with `--save-every` had a broken connection, and stored no checkpoint. A node that was lost 45 s later sent it back to step 0, against P99.

**Cause.** Only a rollback or a replay was noted as a fault.

**Fix.** Such a run's first adoption is noted too. Later ones are not, since they lose no work, and so are no reason to save more often.

That broke `LastingFaults.ACoordinatorWhoseConnectionsKeepBeingResetPassesItsRoleOn`. Checkpoints now came between the resets, and each cleared the coordinator. One that is stored within 20 s of a fault no longer does.

**Tests.** `FarApartFaults.OneThatRepeatsNoStepStartsCheckpoints`, and [the case](../../tests/cases/record/adopted_fault_starts_no_checkpoints.py).

**Cost.** The checkpoints. A coordinator that passes its role on in order starts them too.
