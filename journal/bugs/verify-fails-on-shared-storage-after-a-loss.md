# On shared storage, `verify` failed for some seconds after a loss

The independent check of the promises found it.

**How it showed.** `verify` failed 3 s after nodes were lost, and passed at 11 s, though no file was ever missing.

**The cause.** Readers are told only of the copies that members list. The folders of lost nodes count once the reconciler has copied from them.

**The fix.** With shared storage, a reader waits while a file has no holder and the reconciler has yet to try. `verify` also waits for the further copies. A copy that fails ends the wait.

The manual also said that an older kept step is recomputed if the three nodes with its manifest go. That had been mended, and now has a test with real nodes.

**Tests.** Two in `shared_storage_test.cpp`, and one in `test_storage_kinds.py`.

**Cost.** After a loss, `verify` takes as long as the copying, and says so.
