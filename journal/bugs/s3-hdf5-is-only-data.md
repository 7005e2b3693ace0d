# S3: an HDF5 import was more than data

The review of 1c83617 found the first cases.

**How it showed.** A compressed chunk that was too short, or a sound file with filling turned off, put the command's heap into agents' fields, with exit code 0.
One changed byte killed the command. A big-endian number that did not fit its field wrapped round.

**Cause.** The library trusts the sizes in a file, and leaves what was never written as it finds it. It checks ranges only between the processor's own types.

**Fix.** The library reads a stranger's file only in a child process (`src/output/import/apart.hpp`), which is started before any key is read, and leaves plain rows
in a temporary file. A crash, or two minutes of computing without a batch of rows, is bad input. Before each read, `Dataset::read` checks that the file holds or defines every byte:

- A type is an integer, a float or an enum whose bits lie within its bytes. It is read as the processor's type of that size, and then converted.
- A chunk with filters is first undone by halo itself, and must have the right length. So only shuffle, gzip and fletcher32 are allowed, and no plug-in is loaded.
- A chunk without filters is read straight from the file, past the cache, which would believe the size in the index.
- What was never written needs a fill value of the right size.

**Tests.** `tests/system/test_hostile_hdf5.py`.

**Cost.** The rows need room in `$TMPDIR`: their bytes and 16 more each. Compressed chunks are inflated twice. Files with szip, n-bit or scale-offset must be repacked. halo links zlib itself.

**What lost.** A child that streams its rows through a pipe needs no room, but it would live while the key is in use, or be waited for by `halo run` while nobody reads it.

**Left.** The child is no sandbox. A file that takes the library over has the user's rights.

**An attempt to break it** failed: 17 lossy conversions were refused or exact, and 250 files with changed bytes were refused, or read alike twice.
