# An old plug-in with a thread or a shared library could not be read

**Found by** a reading of the code.

**How it showed.** `export` was refused. No release had this.

**Cause.** The confined reader denied `clone`, and every file but the plug-in.

**Fix.** Threads are allowed, and share the filter. Needed libraries are copied first, and loaded under it.

**Test.** `tests/cases/archives/old_plugin_with_threads_is_not_read.py`.

**Cost.** The plug-in can read the shared libraries that it names.
