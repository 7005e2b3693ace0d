# A node was listed before it was a voter

The campaign of faults in CI found it, in one run.

**How it showed.** One machine of five was restarted. `halo status` listed all five, three steps were saved, and `verify` passed. Two other machines were then killed, and the cluster answered nobody until they returned.

**Cause.** A node joins the coordinator by one path, and gets its voter's seat by another, which usually takes 0.1 s longer. A link that had just been mended held the second up for over a second. So there were four voters, and half of them died.
Nothing told an operator that, and whoever restarts machines in turn has only `halo status` to go by.

**Finding it.** CI had kept no log. Eighteen plain repeats passed. A copy of the campaign that played only that episode stalled in 1 of 22, and its logs showed the missing seat.
We had first suspected the new rule for empty disks, which had no part in it.

**Fix.** A heartbeat says whether its node lacks a seat. While a seat is free for such a member, `halo status` waits, for 10 s at most, since a broken link may keep it free for good.
To keep the node from joining instead would delay every recovery, and would miss a node that loses its seat with no restart. The campaign is unchanged.

**Tests.** `ReturnedNode` and `Seats`. **Cost.** `halo status` takes about a quarter of a second longer just after a node has come, and once 10 s if a member cannot reach the keepers' leader. After those 10 s it does not show that a seat is free.
