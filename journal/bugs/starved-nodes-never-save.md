# Starved nodes never saved

The journal of 0.2.0 admitted it, of 500 nodes on four cores.

**How it showed.** In the simulator, five nodes that each run for 1 s between stops of 4 s needed 1,553 s and 19 rollbacks for three saves. With stops of 7 s they did not make them in 40 minutes.

**Cause.** Each time-out allowed for the process's own stop, but not for its peer's. Voters, members and coordinators were given up in turn.

**Fix.** `StopMeter` notes how long a process keeps being stopped, and takes its peers to be no better off. A single stop counts for nothing, so a paused node is no slower to notice a dead one.

| Seconds and rollbacks for three saves | Stops of 4 s | Stops of 7 s |
| --- | --- | --- |
| Before | 1,553 and 19 | Over 2,400 |
| The keepers add twice the stop to their time-outs | 633 and 9 | Over 2,400 |
| The lease does too, and the clock by which nodes judge each other runs slow | 113 and 0 | 219 and 1 |

**Test.** `StarvedNodes`. The 500 real processes were not tried again. **Cost.** A starved node takes up to seven times as long to give up a dead one.
