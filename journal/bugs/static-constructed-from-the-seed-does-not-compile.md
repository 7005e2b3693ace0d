# A static that was constructed from the seed did not compile

An independent test of the engine found it.

**How it showed.** `static const Noise noise(self.seed());` was refused.

**Cause.** The check's copy of it, without `self`, read as the declaration of a function.

**The fix.** The copy has a call in that place.

**Test.** The case of this name, and `test_initialisation.py`.

**Cost.** None is known.
