# Cylinders rested inside cell bodies

**How it showed.** With segments of 7 and `cylinder_length` set, neurites came to rest through other neurons' cell bodies. An independent test of the solver and the libraries found it.

**The cause.** Only two segments met as cylinders. A cell body still met a segment as the bead at its end.

**The fix.** A cell body is a cylinder of no length, in the same term.

**The test.** `test_no_cylinder_rests_inside_a_cell_body` in `test_library_rates.py`.

**What it cost.** Models that set `cylinder_length` change their bits, and take these contacts one pair at a time.
