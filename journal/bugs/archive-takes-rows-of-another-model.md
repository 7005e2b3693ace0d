# An archive took rows of another model

Found by an independent test of the mended batch jobs.

**How it showed.** A chain's folder was renamed, and an edited model was run at the old path. A copy of the old `latest` had 41 of its 84 rows from that model. The fix for rescues had caused this.

**Cause.** Whatever lay at the continued archive's path was accepted by its step and digest, and was preferred to the source's own segments.

**Fix.** A run's own segments are shared only with archives of the same run. Another plug-in is accepted only if it is of an earlier release.

**Test.** The case of the same name in `tests/cases`.

**Cost.** None.
