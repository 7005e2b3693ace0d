# An old archive took any source

**Found by** a reading of the code.

**How it showed.** A rule that its steps refute went on, with exit code 0.

**Cause.** `--from` tried no step, and `migrate` only the first that was saved.

**Fix.** Every way in tries all saved steps, up to 2^26 updates.

**Test.** `tests/cases/archives/old_archive_takes_any_source.py`.

**Cost.** A model whose bits a fix has changed needs `HALO_CXX` with `--from` too.
