# Archive cannot be watched

An independent test of Python found it. `halo watch ARCHIVE` is refused, and so are `saved_steps()`, `wait()` and `finish()` of the Run that `archive` or `open_run` gives for one.

**Cause.** `watch` took every folder for a run's.

**Fix.** It reads an archive as it does a run at rest.

**Test.** `clients/archive_cannot_be_watched`. **Cost.** None.
