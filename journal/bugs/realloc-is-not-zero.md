# realloc gave old bytes

An independent test of the engine found it in 0.2.0.

**How it showed.** Counts in a grown array were in the billions.

**Cause.** Nothing cleared the added part.

**The fix.** Each block is zeroed to its usable size. [One home for a model's state](../shared-writes.md#after-020-one-home-for-a-models-state) has the mechanism.

**Test.** `test_model_state.py`.

**Cost.** None is known.
