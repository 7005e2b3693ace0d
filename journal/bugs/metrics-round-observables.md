# The metrics rounded observables

An independent test of clients found it. Most differed from the reference's in their last bits.

**Cause.** The library prints 16 digits, and has no setting for that.

**Fix.** Its lines get the shortest digits that give the value back.

**Test.** [The case](../../tests/cases/cluster/metrics_round_observables.py). **Cost.** None.
