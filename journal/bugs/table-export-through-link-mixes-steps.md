# Frames exported through a link lay beside another step's grid

An independent test of the fixes of files found it.

**How it showed.** The agents were of step 10, and the grid of step 40.

**Cause.** Only the export of a saved step in VTKHDF looked behind the link.

**Fix.** All formats but CSV do, whose own files already go behind it.

**Test.** `test_an_export_of_frames_through_a_link_leaves_no_grid_of_another_step` in `tests/system/test_meanings_of_exports.py`.
