# A coordinator with a slow link keeps its role

An independent test of the fixes of stalls found it. It is open. With round trips of 0.4 s, the run made 3.5 steps a second, not 40.

**Cause.** [Round trips are timed](slow-link-holds-up-the-run.md) only to the coordinator, so its own slow link looks like a network that is slow everywhere.

**Fix.** None yet. To pass the role on whenever all round trips are slow would send it round for good on such a network. The members would have to time a link between themselves too.

**Test.** [The case](../../tests/cases/cluster/coordinator_with_slow_link_keeps_its_role.py). **Cost.** None.
