# A spare that came after a loss stayed idle for good

Independent tests of the record and of the operator's tools found it, the second by restarting an heir with its own command line.

**Cause.** Spares made up the size of the last epoch, and the rollback had lowered that. On real machines, restores were also thrown away for any newcomer, though a spare had the lost place.

**Fix.** The run's metadata has its *places*: the most nodes that it has had at once. Nodes on their way out are not counted, or each hand-over would add a place. Spares fill the empty places, and a restore gives way only while one is empty.

**Not chosen.** To keep that number for the whole cluster would make spares join a later run, after an operator had shrunk the cluster on purpose.

**Tests.** `Heirs.ASpareThatComesAfterALossOrADrainFillsThatPlaceAndNoMore`, `LostRegions.AreNotRestoredAgainForANodeThatComesWhenASpareHasThePlace`, and [the case](../../tests/cases/record/late_spare_never_steps_in.py). **Cost.** One field in the run's metadata.
