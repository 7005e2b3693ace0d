# A std::pmr::vector was not frozen

An independent test of the engine found it in 0.2.0.

**How it showed.** A rule wrote to one, and each layout gave other bits.

**Cause.** The C++ library allocated it, outside the model's heap.

**The fix.** A plug-in gets halo's own default resource. [One home for a model's state](../shared-writes.md#after-020-one-home-for-a-models-state) has the mechanism.

**Test.** `test_model_state.py`.

**Cost.** None is known.
