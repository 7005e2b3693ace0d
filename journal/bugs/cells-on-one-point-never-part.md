# Cells on one point never parted

**How it showed.** Two cells at the same position stayed there for good, under any force. An independent test of the solver and the libraries found it.

**The cause.** A force acts along the offset between two cells, which was 0.

**The fix.** `cell::Mechanics` gives such a pair a drift of up to 1/16 µm a minute on each axis, in a direction that their ids decide. Their force then takes over. One direction for all would be cheaper, but cells that divide in place would grow into a line.

**The test.** `test_cells_on_one_point_part_in_any_direction` in `test_library_rates.py`.

**What it cost.** Each pair now reads its ids. `spheroid` with 100,000 cells took 9.2, 8.4 and 8.3 s of processor time, against 7.5, 7.7 and 7.2 in turns, on a loaded machine. Only runs with such cells change their bits.
