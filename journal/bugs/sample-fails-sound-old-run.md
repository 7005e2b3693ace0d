# `verify --sample` failed a sound old run

**Found by** an independent test of archives and upgrades.

**How it showed.** It exited with 1 for any run that 1c83617 had begun with `--from`.

**Cause.** As in [salted-run-loses-step](salted-run-loses-step.md).

**Fix.** The same. If an earlier release's step does differ, the message names that release, also after the run has gone on.

**Test.** `tests/cases/archives/sample_fails_sound_old_run.py`, and `tests/system/test_upgraded_steps.py`.

**Cost.** None.
