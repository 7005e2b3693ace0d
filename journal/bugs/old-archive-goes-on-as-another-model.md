# An old archive went on with another default

**Found by** an independent test of the archives.

**How it showed.** A named model with another default continued an archive of 0.1.0, with exit code 0.

**Cause.** Only `resume` compared the defaults.

**Fix.** Unless the sources are known to differ, `--from` refuses a value that has changed though nobody set it. See [one identity](../one-identity.md).

**Test.** `tests/cases/archives/old_archive_goes_on_as_another_model.py`.

**Cost.** To branch so, give the new value with `--set`.
