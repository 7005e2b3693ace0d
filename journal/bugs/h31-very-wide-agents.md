# H31: Saving very wide agents took a node past its memory

**How it showed.** Sixty agents of 500 kB took a node to 735 MiB, with a limit of 400. An independent tester of the core found it.

**The cause.** The codec keeps over a kilobyte for each four bytes of an agent's record, however few agents there are, on each thread.

**The fix.** A parcel with agents of more than 64 KiB is stored plain, as one is that the codec cannot shorten. A first try stored it as an LZ4 block. Such saves could not be read, since a piece marks its window sums in an entry's first byte: the test's `halo verify` showed it.

**The test.** `test_saving_a_few_very_wide_agents_takes_little_memory` in `test_memory_in_transit.py`.

**What it cost.** Such saves are not compressed. Just below that width the codec still takes about 20 MiB on each thread.
