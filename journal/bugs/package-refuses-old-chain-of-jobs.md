# A package refused an old chain of jobs

**Found by** an independent test of the packages.

**How it showed.** The same job was refused as another model.

**Cause.** The package's copies of Random123 and Highway were listed among the model's sources.

**Fix.** They are left out, and are passed over in what earlier packages have stored.

**Test.** `tests/cases/installed/package_refuses_old_chain_of_jobs.py`.

**Cost.** None.
