# W15: Python ignored the labels of a grid

**How it showed.** `mask * run.grid(...)` has its dimensions in the order z, x, y. As a first state it was imported turned, with no warning, if the grid was a cube. An independent tester of the clients found it.

**The cause.** `FirstState` took the bare array.

**The fix.** A DataArray with the dimensions x, y and z is ordered by those and by its coordinates. That a DataFrame with no column `z` gets 0 was reported with it. That is meant, and `FirstState` now says so.

**The test.** `test_a_labelled_grid_is_taken_by_its_labels` in `test_python.py`.

**What it cost.** Nothing.
