# A static's initialiser could change anything

An independent test of the engine found it in 0.2.0.

**How it showed.** Two lazy tables drew from one global generator, and four nodes differed from the reference.

**Cause.** All memory was writable during an initialiser.

**The fix.** Earlier heaps stay read-only, and other variables are compared before and after. [One home for a model's state](../shared-writes.md#after-020-one-home-for-a-models-state) has the mechanism.

**Test.** `test_model_state.py`.

**Cost.** Two checksums of the plug-in's variables, and up to 4 MB of address space, for each lazy static.
