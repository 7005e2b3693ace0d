# A range of 0 was the radius

An independent test of the engine found it in 0.2.0.

**How it showed.** A term that was turned off by its range acted on every neighbour.

**Cause.** 0 stood for "not given".

**The fix.** The range is optional, and the loader drops a term whose range is 0. `in_contact_within(0)` is refused, since it was a way to ask for the radius, and would now silently do nothing.

**Test.** `test_model_state.py`.

**Cost.** None is known.
