# A lambda read a World that had ended

An independent test of the engine found it in 0.2.0.

**How it showed.** With `[&]` and `world.size` in a grid's `initial`, the reference had a total of 0 and runs 300, with exit code 0.

**Cause.** The loader gave `setup` a local World, and then moved it.

**The fix.** The World and the Parameters are made where they stay. [One home for a model's state](../shared-writes.md#after-020-one-home-for-a-models-state) has the mechanism.

**Test.** `test_model_state.py`.

**Cost.** None is known.
