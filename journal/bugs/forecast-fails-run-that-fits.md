# A forecast failed a run that fitted

An independent test of the core found it in 0.2.0.

**How it showed.** A population that grew to 97% of the room and stayed ended the run, which asked for five times the memory.

**The cause.** The growth was extrapolated to the last step.

**The fix.** A forecast may bring another layout, but only the memory in use ends a run.

**Tests.** The case `forecast_fails_run_that_fits`.

**What it cost.** A run that does go on growing ends a few steps later.
