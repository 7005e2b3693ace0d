# A package could not resume an old run

**Found by** an independent test of the packages.

**How it showed.** An unchanged source was refused.

**Cause.** The package's copies of Random123 and Highway were listed among the model's sources.

**Fix.** They are left out, and are passed over in what earlier packages have stored.

**Test.** `tests/cases/installed/package_cannot_resume_old_run.py`.

**Cost.** None.
