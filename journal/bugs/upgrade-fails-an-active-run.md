# A run failed while it waited for its upgrade

Found by an independent test of upgrades.

**How it showed.** Nodes of 0.3.0 got SIGTERM during a run, and were started with the next release. 15 s later the run had failed with "cannot load the model", and `halo migrate` did not revive it.

**Cause.** P61 lets a run fail only if it has never stepped. The coordinator took "is not stepping" for that, and the save at SIGTERM ends the stepping.

**Fix.** A run whose plug-in is another release's waits, and its status names `halo migrate`. Any other run waits too if it has saved a step after its first.

`halo resume --steps` gave such a run its new model first, and its new last step second. In between the run could begin an epoch, and was then rolled back once more. The tests met that once in a full run, with 0.4.0's cluster. The last step now comes first.

**Test.** `test_a_run_whose_nodes_were_shut_down_in_order_waits_for_its_model`, `UnloadableModel.ARunThatHasSteppedWaitsThoughItEndedInOrder`, and the case `operator/upgrade_without_stop_fails_the_run`.
