# One node's slow link held up the run

The journal of 0.2.0 admitted it. With a slow link to one node of four, the run kept a quarter of its speed, for good.

**Cause.** Only processors were timed. A link was judged by the faults that it brought, and a slow one brings none.

**Fix.** A node times the round trips of its heartbeats, some of which are large. The longest of each 6 s counts, and the least of three such periods, so one burst convicts nobody.
That is held against the median node's round trip and its work in a step, and enters the speed test as long stops do.

**A wrong guess.** A period with no answer at first counted as quick. The node was dropped when its queue filled, came back, and passed.
And of 80 nodes on one core, five were set aside. So a round trip counts only if it is far longer than the node's own timer was late.

**Test.** `SlowLink`. **Cost.** Some 30 bytes in a heartbeat and its reply.
