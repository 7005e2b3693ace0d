# clang++ crashed on a model's coroutine

A new test of the order of operands found it. 0.2.0 did not have it.

**How it showed.** clang++ 14 crashed in its optimiser, so the model was refused.

**Cause.** halo took the coroutine's promise for a local whose declaration nothing reaches, and zeroed it before its frame was made.

**The fix.** The promise is left out there.

**Test.** The coroutine in `test_draw_order.py`.
