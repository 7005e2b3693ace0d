# An arm that was branched after its injection was its own control

**How it showed.** On a grid of 128³ voxels, `change_grid` added a dose in one voxel. A branch with a dose, from a later step, was accepted. An independent test of archives found it.

**The cause.** The check tried every ninth voxel.

**The fix, and its cost.** [Each past dose is computed whole, or counts as unknown](../past-treatments.md#declared-doses-are-computed-whole).

**The test.** `tests/cases/archives/branch_misses_injection.py`, and `test_no_declared_dose_is_too_small_to_be_missed` in `test_treatments.py`.
