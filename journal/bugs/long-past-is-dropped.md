# A long past was dropped

**Found by** an independent test of the archives.

**How it showed.** Beyond two million numbers, the series began anew, with exit code 0.

**Cause.** The past had a limit of 16 MiB before compression, and any failure was only a warning.

**Fix.** The limit is what fits the stored model once compressed. Beyond that, or if the past cannot be read, the run needs `--without-past`. Log segments would have no limit, and were not built.

**Test.** `tests/cases/archives/long_past_is_dropped.py`, and `tests/system/test_sweeps.py`.

**Cost.** A chain of jobs that outgrows the limit stops until it is given the option. [So does a job that falls back](fallback-drops-past-observables.md).
