# An edited default was refused after an import

**Found by** an independent test of the fixes.

**How it showed.** A branch of an archived import was asked about, though the same value passed with `--set`. No release had this.

**Cause.** The edit is tried with the old values, so it was idle, and the past was unknown.

**Fix.** An edit passes there if it has replaced just one word for each default that has changed.

**Test.** `tests/cases/archives/edited_default_is_refused_after_import.py`, and `edited_default_is_refused_after_replicate.py` beside it, where the origin is a branch.

**Cost.** The model is loaded once or twice more.
