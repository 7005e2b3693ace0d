# `--other-compiler` did not choose it

**Found by** an independent test of the fixes.

**How it showed.** With clang++ missing, the option did not help. No release had this.

**Cause.** One fix always chose the origin's compiler, and another only lifted a refusal.

**Fix.** The option also chooses the usual compiler.

**Test.** `tests/cases/archives/other_compiler_is_not_taken.py`.

**Cost.** None.
