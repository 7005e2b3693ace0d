# An export failed after the coordinator was cut off

An independent test of clients found it. After a cut of 5 s, it said that no copy was left.

**Cause.** The coordinator answered as soon as it reached the voters, before those had joined it again.

**Fix.** A catalogue that lacks a step waits for voters that are no members.

**Test.** [The case](../../tests/cases/cluster/export_fails_after_coordinator_was_cut_off.py). **Cost.** Up to 15 s before a reader is told of a real loss.
