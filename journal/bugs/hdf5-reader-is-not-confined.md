# The HDF5 reader had the user's rights

**Found by** reading the manual, which admitted it.

**How it showed.** Code that stood in for a flaw of the library could open and write the user's files, make sockets and send signals.

**Cause.** The child process guarded only against crashes.

**Fix.** It closes what it has inherited, and takes the filter of the reader of old plug-ins, which is now `base/confinement`. Opening the one file gives a descriptor that it had before. The parent checks the offsets in its answer.

**Test.** `tests/system/test_hostile_hdf5.py`.

**Cost.** On a kernel without seccomp it reads as before, since to refuse would end all imports there.

**A mistake in the first fix,** which an independent test found: `HDF5_USE_FILE_LOCKING` was wiped with the other variables, and a preloaded library crashed without its own. Only the reader of plug-ins now wipes them. See `hdf5_locking_variable_is_ignored.py`.
