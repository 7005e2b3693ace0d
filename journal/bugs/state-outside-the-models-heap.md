# Rules could change state outside the model's heap

The manual admitted it, and a review of the promises counted it as a bug.

**How it showed.** A rule that wrote in memory from `mmap`, `asprintf` or a thread of `setup`, or used `strtok` or `pthread_setspecific`, gave each layout other bits. Reading the code also showed that `new` gave no zeros once a model had declared its shared writes.

**Cause.** Those calls were not replaced, and for such a model none was.

**The fix.** The first three use the model's heap, `strtok` has a place for each thread, and `pthread_setspecific` is refused as `thread_local` is. A neighbour then has nowhere to be kept past its rule.

**Test.** `test_shared_writes.py`.

**Cost.** What `setup` unmaps keeps its addresses, though not its memory.
