# F5: two more tests that failed now and then

The project's own runs of the tests found these.

**`role("worker")`** raised `StopIteration` in a cluster of four whose only node outside the keepers was the coordinator. That was the harness's
mistake. It now returns a keeper that does not coordinate, whose loss asks more of the cluster than a worker's.

**`test_busy_node_on_one_core_is_not_taken_for_dead`** lost its coordinator once, at a load of 240 on 32 cores, and not in ten more tries. The
likely cause is that the node was starved for seconds, and was rightly given up. That is not shown, and nothing was changed.

**`NetworkContract.ManyCallingEachOtherAtOnceLoseNothing`** failed in two runs of the unit tests on a busy machine, each time while the simulations ran beside it with
some 350 jobs. Its 132 handshakes take 0.65 s of one thread, and must end within the 10 s after which a connection is given up. Alone it passed 100 times of 100, so
we take the cause to be starvation. `halo_simulate`, whose limits are in simulated and processor time, now runs at the lowest priority. The test is unchanged.
