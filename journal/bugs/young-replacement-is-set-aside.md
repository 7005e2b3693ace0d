# The replacement for a young node was set aside, and all rolled back

The journal of the stand-ins admitted it, and an independent test of the record showed it.

**Cause.** A new name inherits the failures of the node that has just gone, since it may be that node. After two losses in a row it was sentenced on arrival, and a replay took no node that was set aside.

**Fix.** A node whose failures are all inherited is a replay's last choice, and its term then counts as served. A second replay needs a stored state since the first, so a machine that keeps failing under new names cannot stop the run: if it fails sooner, all roll back, and it is set aside as before.

**Tests.** `LostRegions.OfYoungReplacementsAreReplayedToo`, and [the case](../../tests/cases/record/second_young_replacement_makes_all_roll_back.py).

**Cost.** A machine that fails under a new name after every save costs a replay each time.
