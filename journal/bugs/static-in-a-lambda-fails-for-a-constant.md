# A static in a lambda failed for a constant of the function round it

An independent test of the engine found it.

**How it showed.** The run failed, saying that the static kept its first caller's value. So did one that was made by `auto make = [] {...};`.

**Cause.** The search for constants stopped at a lambda, and knew only `const` ones.

**The fix.** It goes on through a `[&]`, and counts a lambda that is not `mutable` as a constant. A constant that the lambda copies still fails.

**Test.** The case of this name, and `test_initialisation.py`.

**Cost.** None is known.
