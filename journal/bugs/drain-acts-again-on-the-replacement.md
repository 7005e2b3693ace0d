# A drain acted again, on the replacement

An independent test of clients found it. The command was out of touch while its node was drained, wiped and started anew.

**Cause.** It asked again by name alone.

**Fix.** Once the drain has begun, the request names the node's data folder too. The command then says that its node has gone.

**Test.** [The case](../../tests/cases/cluster/drain_acts_again_on_the_replacement.py). **Cost.** None.
