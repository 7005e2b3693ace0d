# Halos without the loop, and connections that end

**The problem.** Each frame went from the compute thread to the loop, which sealed and encrypted it, and from the peer's loop to its compute thread. On one core each of those took the core from the step:
in [the trace](where-nodes-wait.md) the loop ran 24,000 times for 4.4 s, against 7,600 times for 1.6 s in a lone run (which also copies no saves). On a large server one thread would carry all halos, and heartbeats would wait behind them.

| Option | |
| --- | --- |
| Threads for the sockets, which post to the loop, as saves have | Encryption leaves the loop, but each frame has two more hand-overs |
| **The thread that makes a frame writes it, and the thread that reads one files it** | No hand-over on the way out. The stream, the links and the router need locks, each for one peer or for a look-up |
| The compute threads poll on all nodes | When all are idle, one thread would read every connection in turn |

So nodes with several cores have reading threads, one for every four cores. On one core the compute thread polls between jobs, at most every 200 us, and sleeps on the sockets when it has no work.
A rule may compute for minutes, and a peer whose data is not read takes the link for broken after 15 s, so the loop stands in twice a second.
The loop still makes connections, counts far frames, and carries a frame for which no connection is open. The simulator has only that last path; `halo_lane_test` and the system tests have the others.

**Its own gain is not established.** The comparison that was to show it took the wrong commit as its base. With it the main job on 32 nodes took 65.1 to 65.7 s, and without it 65.8 to 70.0, but on another machine.

**Not built.** A peer still has one halo connection, so about one core's rate of encryption. Far frames are not sent on credit. On one core, saves' messages still share the loop with heartbeats.

## Connections grew with the cluster

Among 100 nodes of `cortex` at scale 0.8, the median one had 128 descriptors by step 54, and 47 with the balancer off. We had suspected the copies of saves. There were two other causes.

- In a step that adopts new cuts, a node's peers were all whose *hulls* of old and new region lay near its own. New cuts send many nodes far, so nearly all were peers, with a handshake for each pair.
  Peers are now chosen by the regions themselves: 71 descriptors at step 166 of the same run. One run each, with other moves.
- No connection was ever closed. One that is idle for 15 to 30 s now is. Closing at a step that a plan names would race with a peer that already has a later layout, and would cost a recovery.
  So the transport does it with a goodbye each way, and keeps what is sent meanwhile for the next connection.

The coordinator and the keepers still have connections to all nodes. The 500 nodes that had stood still were not run again.
