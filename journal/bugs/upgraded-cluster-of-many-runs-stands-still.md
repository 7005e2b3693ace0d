# An upgraded cluster with many runs stood still

An independent test of upgrades found it. A cluster of 1c83617 had done 20 runs. After the upgrade its coordinator took 1 GB, and 10 s for each turn, and `submit` got no answer. No release had it.

**Cause.** The upgrade gives up every id that the old release may have given out: a million for each submission, as one range. The rebuilding of lost runs from their sketches, which is new, put each of them into a set in every turn.

**Fix.** It goes through the runs that nodes have files of, and asks the ranges about each. Only those can be rebuilt. Nothing else goes through a range of ids.

**Test.** `MetadataFiles.AreNotSoughtForEachIdThatWasGivenUp`, and [the case](../../tests/cases/archives/upgraded_cluster_of_many_runs_stands_still.py). **Cost.** None.
