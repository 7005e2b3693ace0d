# An overloaded populate was ignored

An independent test of the engine found it in 0.2.0.

**How it showed.** A run had 50 cells of 1050.

**Cause.** The hook was found by its address, which an overloaded function lacks. So was `parameters`.

**The fix.** Both are also found by calling them.

**Test.** `test_model_state.py`.

**Cost.** None is known.
