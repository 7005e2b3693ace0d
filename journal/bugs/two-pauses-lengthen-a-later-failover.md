# Two pauses lengthened a later change of coordinator

An independent test of the fixes of stalls found it. It took 36 s, not 7.

**Cause.** [Our fix for starved nodes](starved-nodes-never-save.md) gave the lease more time, and it kept that for the whole term.

**Fix.** When the stops have ended, the coordinator takes an ordinary lease.

**Test.** [The case](../../tests/cases/cluster/two_pauses_lengthen_a_later_failover.py). **Cost.** None.
