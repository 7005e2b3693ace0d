# H12: a slow `setup` froze each node in turn

**How it showed.** An independent tester of the core ran a model whose `setup` took 5 to 25 s, well inside `--rule-timeout`. A `halo::Places` of 12 million points
is enough. With no fault, all six runs told of lost nodes or coordinators, or advised `halo cluster recover` for sound machines. They took 3 to 5.5 times as long
as one `setup` to begin, and ended with the right bits.

**Cause.** `setup` ran on the node's loop, so heartbeats, the lease and the witness stopped meanwhile. Each new coordinator loaded in its turn, and was deposed.

**The fix.** `ModelCache` loads beside the loop, one model at a time: on a thread of its own in `halo node`, and as a background task in the simulator.

- The coordinator begins no epoch until its own load has ended.
- A node that is given an epoch passes it down the tree, and loads. Meanwhile it reports itself as busy, and keeps the plans, reports and frames that arrive. To
  the others that is a slow restore, so no message has changed.
- A load that ends late replaces the node's model only if its run is still the one last asked for.
- The watchdog follows the thread that loads, as [before](h4-failing-setup.md). That thread has the same stack as all others, and one for signals.
- A node now obeys SIGTERM during `setup`. It first removes its note of the load, or two such ends would count as kills, and it would refuse the model.

**Options that lost.** On the compute thread, a load would wait behind a stuck rule of an earlier run, which the watchdog ends only once the next model is at work.
On the background thread it would hold up the restores of other nodes. To begin an epoch only with nodes that have the model, the coordinator would have to send
the plug-in to each itself, and not down the tree.

**On the way.** At first loads took simulated time in the unit tests too. That shifted `PreviousSave.OfAnEarlierRunMakesWay*` into
[the race that N2 records as a cost](n2-no-fallback-after-the-end.md#earlier-runs): the first save began before room was made. That race is not mended. Those tests'
loads take no time, as before, unless a test asks for it.

**Tests.** `test_slow_setup.py`; `SlowLoad` and `ModelCache` in `tests/unit/cluster`.

**Cost.** One more thread. A run begins after two `setup`s on the nodes: the coordinator's, then the others' at once. A node whose `setup` hangs is no longer dropped
for its silence, so the run waits until the watchdog ends it: for `--rule-timeout` if it computes, and ten times that if it sleeps. A model's destructors still run on the loop.

## A `setup` that nobody needs

**How it showed.** An independent tester of this fix had `setup` block on one node. After `halo stop`, the next run did not begin, and a drain of that node hung. Both
lasted until the watchdog acted, 300 s by default. The next load waited behind the stopped one, and the epoch for the leaving node.

**The fix, for the next run.** At each tick the node tells the watchdog whether the chosen run's load waits behind another. After 10 s of that, the process starts again
and blames no model. No message has changed.

**The fix, for the drain.** If an epoch has waited 5 s for the loads of leaving nodes alone, the coordinator begins it again without them, which is no recovery. A leaving coordinator that is still loading resigns.
While any node's load holds an epoch up, a drain names that node, and the time counts towards its `--timeout`. No message has changed. If the others lack the memory for the run, it then waits for machines.
An independent attack showed that a new run failed instead, since the record forgot the drained node's room before any state had been measured. It no longer does: `Resizing.SoDoesOneThatHasLostANodeInItsSetupToADrain`.

**An attempt that failed.** At first we ended the `setup` of a leaving node by starting its process again. Meanwhile `halo drain` failed with "no node n3 is in the cluster", which would have hit a sound slow `setup` too.

**Tests.** The two `*_does_not_wait_for_a_setup_*` and `test_the_drain_of_another_node_*` in `test_slow_setup.py`, and `BlockedLoad`.

**Cost.** A stopped run's sound `setup` is ended too, if it keeps the next run waiting for 10 s. The nodes in it then start again, which can cost that run a recovery.
`--timeout` does not count those 10 s, and nothing says what is awaited. A run that is still wanted waits for a blocked `setup` as before.

**Two interruptions of a local run in its `setup`** were taken for kills by the model, so that the next `halo resume` failed. The same tester found it. A stop no longer waits for `setup`, and the command then kills its nodes.
Each command now forgets such kills before it starts them. `test_a_local_run_that_is_interrupted_twice_in_setup_can_be_resumed` shows it.

A last tester saw the next run pay two recoveries and a rest, when two of three nodes started again together. Its digest was right.
