# A run that waited for a slow save gave no reason

An independent check's [simulated schedule](ten-failing-schedules.md) showed it: no step for minutes, and an empty reason in `status`.

**Cause.** Only waits between epochs, and for a commit, had words. An epoch that had planned all that it could until its save was stored had none.

**Fix.** After 15 s without a step, `status` and `watch` name that save.

**Test.** `SlowSave`. **Cost.** None.
