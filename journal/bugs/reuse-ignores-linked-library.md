# `--reuse` ignored a linked object

**Found by** an independent test of the fixes.

**How it showed.** With another object in `HALO_CXX`, the earlier result was reported. No release had this.

**Cause.** The checksum of the preprocessed text had replaced the plug-in's bytes.

**Fix.** The bytes count unless the command only compiles.

**Test.** `tests/cases/archives/reuse_ignores_linked_library.py`.

**Cost.** With such a command, moved sources make another run.
