# An old run went on after one of two twins had died

**Found by** an independent test of the archives.

**How it showed.** It got only a warning.

**Cause.** Only held steps were searched for an id that came twice.

**Fix.** The steps between are computed again and searched, when the model is named. An archive lacks the first state for that.

**Test.** `tests/cases/archives/old_run_with_dead_twin_goes_on.py`. A test of late salts had resumed this very run, and now resumes one without twins.

**Cost.** Up to 2^26 updates, before such a run goes on.
