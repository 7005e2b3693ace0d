# A term with a shared_ptr failed

An independent test of the engine found it in 0.2.0.

**How it showed.** The run said that the model changed shared memory.

**Cause.** halo's own copy of the term wrote the frozen count.

**The fix.** Terms are not copied. [One home for a model's state](../shared-writes.md#after-020-one-home-for-a-models-state) has the mechanism.

**Test.** `test_model_state.py`.

**Cost.** None is known.
