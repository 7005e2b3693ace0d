# A package asked for its own macros

**Found by** an independent test of the packages.

**How it showed.** It asked for sixty macros of Random123.

**Cause.** The package's copies of Random123 and Highway were listed among the model's sources.

**Fix.** They are left out, and are passed over in what earlier packages have stored.

**Test.** `tests/cases/installed/package_asks_for_its_own_macros.py`.

**Cost.** None.
