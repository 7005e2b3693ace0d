# A grid in one chunk was inflated for each plane

An independent test of the imports found it.

**How it showed.** 256³ voxels took 215 s, for 12 s with a chunk for each plane.

**Cause.** The cache of chunks was off, which only those without filters need.

**Fix.** A dataset with filters gets a cache for the chunks that one row lies in. The two now take 12 s and 11 s.

**Test.** `test_a_compressed_chunk_is_not_read_again_for_each_plane` in `tests/system/test_values_in_files.py`.

**Cost.** Those chunks are held in memory, up to 4 GiB for a dataset.
