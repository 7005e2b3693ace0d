# W26: A sweep renumbers observables, and a first state drops the ids of an index

**How it showed.** In a sweep, `layer.2` and `layer.3` became bins 0 and 1 of `layer`. If the first run's histogram had one bin, the bins of the others were shifted by one.
A frame with `id` as its index was numbered anew, so its links led nowhere. An independent tester of the clients found all three.

**The cause.** `sweep` took any columns with a number after a dot for bins, in the order in which it met them. Only the columns of a frame were read.

**The fix.** Bins are `NAME.0`, `NAME.1` and so on, without a gap, and go by their numbers. A plain `NAME` in another run is bin 0. Sums that are named just so are still put together, each at its own number.
Levels of an index that are called `id`, `x`, `y` or `z` are read as columns.

**The tests.** `test_a_sweep_keeps_numbered_...` and `test_a_first_state_has_the_ids_...` in `test_notebook.py`.

**What it cost.** Nothing.
