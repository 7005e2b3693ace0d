# A resume that stepped left lost rows lost

**Found by** an independent test of archives and upgrades.

**How it showed.** `halo resume --steps N` said "Done", and `verify` still failed.

**Cause.** Nodes recompute only when no run is active, and a local run's nodes end with it.

**Fix.** If a file then has no copy, the command resumes the run once more, with no step to make.

**Test.** `tests/cases/archives/resume_that_steps_recomputes_nothing.py`.

**Cost.** One more request for the status.
