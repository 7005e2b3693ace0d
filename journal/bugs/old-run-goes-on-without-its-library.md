# A run of 0.2.0 went on without its library

**Found by** an independent test of upgrades.

**How it showed.** A weak default took the library's place, with exit code 0.

**Cause.** Only an undefined symbol stopped a build from the stored sources.

**Fix.** A model whose stored command links an object or a library must be named, unless `HALO_CXX` links one too. What CMake linked took [another fix](old-run-goes-on-without-its-cmake-library.md).

**Test.** `tests/cases/archives/old_run_goes_on_without_its_library.py`.

**Cost.** So must one that linked a library which it never used.
