# `stop` gave steps up if the coordinator died in its first second

An independent test of the cluster found it.

**How it showed.** The run was at step 13. `halo stop` exited with 0 and told of step 0.

**The cause.** The client carries the step of its stop to the next coordinator, but learned it only from the first answer, which was held for a second.

**The fix.** That answer goes at once.

**Tests.** The case `stop_gives_steps_up_when_coordinator_dies`.

**What it cost.** One more request. A coordinator that dies before it has answered at all still leaves the client without a step.
