# A static from a term's capture failed

An independent test of the engine found it in 0.2.0.

**How it showed.** The run said that a term was too large or NaN.

**Cause.** The copy of the term on the stack passed for a local of the caller.

**The fix.** Terms are not copied. [One home for a model's state](../shared-writes.md#after-020-one-home-for-a-models-state) has the mechanism.

**Test.** `test_model_state.py`.

**Cost.** None is known.
