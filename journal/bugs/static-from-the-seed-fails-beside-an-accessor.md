# A static from the seed failed if any class had a `seed()`

An independent test of the engine found it.

**How it showed.** The run failed, saying that the static kept its first caller's value.

**Cause.** halo could not tell by tokens whose `seed()` was called, and so trusted none.

**The fix.** The compiler says whether the object is halo's.

**Test.** The case of this name, and `test_initialisation.py`.

**Cost.** None is known.
