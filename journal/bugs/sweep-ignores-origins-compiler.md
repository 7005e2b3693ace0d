# A sweep ignored its origin's compiler

**Found by** an independent test of the fixes.

**How it showed.** It built the source with g++, and was refused for that. No release had this.

**Cause.** A sweep compiles its model before any run opens the origin.

**Fix.** It takes the origin's compiler, if that is installed.

**Test.** `tests/cases/clients/sweep_ignores_origins_compiler.py`.

**Cost.** None.
