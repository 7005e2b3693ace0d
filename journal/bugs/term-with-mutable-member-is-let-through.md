# A term could change itself

An independent test of the engine found it in 0.2.0.

**How it showed.** A term with a mutable generator gave another digest on each layout.

**Cause.** Each batch of pairs copied the term to the stack.

**The fix.** Terms are called in the model's read-only heap. [One home for a model's state](../shared-writes.md#after-020-one-home-for-a-models-state) has the mechanism.

**Test.** `test_model_state.py`.

**Cost.** A term's captures may be loaded again for each pair. [Short runs](../proving-lanes.md#cost) differ by up to 5%, which is within their noise.
