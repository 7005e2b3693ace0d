# Lost rows came back with another release's arithmetic

**Found by** reading the replay job. The manual admitted the lack of copies.

**How it showed.** A recording of an earlier release lost its files. `halo resume` made other rows in their place, and exited with 0. Also, the steps of such a release had only two copies, though they may be irreplaceable.

**Cause.** Rows have no digest, and nothing recorded that the plug-in had changed.

**Fix.** See [who-made-a-step](../who-made-a-step.md).

**Test.** `tests/system/test_upgraded_steps.py` and `tests/unit/cluster/upgrades_test.cpp`.

**Cost.** A third copy of the old steps, and one more kept step for each upgrade.
