# A series of observables silently began late

Found by an independent test of archives and upgrades.

**How it showed.** A run that continued the second archive of a chain of 0.1.0 had steps 11 to 30.

**Cause.** Nothing checked that the origin's own past reaches back to the start.

**Fix.** The run warns of the steps that its origin lacks. They are in no file that it is given.

**Test.** The case of the same name in `tests/cases`.

**Cost.** A branch of a run that was imported with `--from-step` warns too.
