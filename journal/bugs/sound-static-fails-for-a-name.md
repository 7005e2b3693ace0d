# A sound static failed for a name

An independent test of the engine found it in 0.2.0.

**How it showed.** The run said that a table of constants used a local variable.

**Cause.** Any word of the static that an earlier constant also had passed for a use.

**The fix.** The compiler resolves the names. [Ten more forms](../initialisation.md#after-020-ten-more-forms) has the mechanism.

**Test.** `test_initialisation.py`.

**Cost.** A static that uses local constants compares a few addresses in each call.
