# Reading an old archive ran its code

**Found by** an independent test of archives and upgrades.

**How it showed.** `verify`, `export`, `diff` and `archive` ran the constructors of a plug-in of 0.1.0, with the reader's rights.

**Cause.** That release stored no schema, so only its `setup` can tell it.

**Fix.** A reader loads the plug-in in a new process, under a seccomp filter that lists the calls which it may make: memory, and writing its answer. Its environment is wiped. The loader has to open the plug-in under that filter, since constructors run inside `dlopen`. So `openat` traps, and the handler hands over a descriptor that was opened before. If `setup` asks for a file, or the kernel has no seccomp, reading is refused, and names `halo migrate`. That command and `resume` are the user's word, and load the plug-in as before.

To refuse all reading without a flag was the other option. It would have broken every script that reads old results, and taught users to give the flag. libseccomp would be a new dependency for a filter of twenty lines.

**Test.** `tests/cases/archives/reading_old_archive_runs_code.py`, and `tests/system/test_confined_plugins.py`.

**Cost.** One more process each time that such a run is opened. The code can still use memory and five minutes of time, learn whether a path exists, and write to standard error.
