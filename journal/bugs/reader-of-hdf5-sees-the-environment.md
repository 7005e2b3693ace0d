# The reader of HDF5 saw the environment

SECURITY.md admitted it, and a review of the known issues counted it as a bug.

**How it could show.** A file that takes over the HDF5 library could copy a token from the environment into the imported rows, and so into a run that is shared. Without seccomp the reader was not confined at all, and nothing said so.

**Fix.** The child overwrites its variables before it opens the file. Those that begin with `HDF5_` stay, since some file systems need `HDF5_USE_FILE_LOCKING`. Without seccomp it warns. A refusal would leave such machines with no import of HDF5.

**Test.** `test_code_that_has_taken_over_the_reader_reaches_no_other_file` also looks at a variable. The warning has no test.
The tests' stand-in for a network disk read its mode from the environment at every call, and crashed in the reader. It now keeps a copy.
