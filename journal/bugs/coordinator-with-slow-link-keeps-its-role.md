# A coordinator with a slow link kept its role

An independent test of the fixes of stalls found it. With round trips of 0.4 s, the run made 3.5 steps a second, not 40.

**Cause.** [Round trips were timed](slow-link-holds-up-the-run.md) only to the coordinator, so its own slow link looked like a network that is slow everywhere.

**Fix.** While a voter's heartbeats are slow, it also times probes to the coordinator and to the other voters. If most voters find the coordinator four times as far as all others, that is its own round trip.
It is then sentenced like any slow node, and passes its role on like one that keeps being stopped.

**Not chosen.** To pass the role on whenever all round trips are slow would send it round for good on such a network. So would holding heartbeats against a probe, since the coordinator's own thread answers heartbeats, and takes up to 0.2 s for a turn among 2,000 nodes.
Hence probes on both sides, the shortest to the coordinator against the longest to the others.

**Seen on the way.** In the simulation the link carries only 25 kB a second. Long after the role had moved, that node was dropped, came back, passed its speed test, was given work and was dropped again, which cost one rollback.
Simulated speed tests vary fiftyfold, which probably let it pass. The unit test therefore ended 30 s after the move, until [that was mended](slow-link-gets-work-again.md).

**Test.** `SlowLink`, and [the case](../../tests/cases/cluster/coordinator_with_slow_link_keeps_its_role.py). **Cost.** Nothing while heartbeats are quick; otherwise up to 25 probes a second in the whole cluster.
