# W19: Two fields got one name in VTKHDF

**How it showed.** A kind had `cell.cycle_phase` and `cell_cycle.phase`. The export had one array, with the second's values. An independent tester of the clients found it.

**The cause.** Dots become underscores, and the new name was compared only with the kind's plain names.

**The fix.** No two fields of a kind share an array. A name that is taken gets an underscore more.

**The test.** `test_vtk_keeps_apart_...` in `test_parts.py`.

**What it cost.** Nothing.
