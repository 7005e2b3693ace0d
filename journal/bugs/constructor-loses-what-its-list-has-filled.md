# A constructor lost what its list had filled

An independent test of the engine found it.

**How it showed.** `Kernel() : norm(fill()) {}` read zeros where `fill` had written a later member.

**Cause.** halo added that member to the list, so it was zeroed too late.

**The fix.** The compiler now [zeroes by construction](../initialisation.md#zero-by-construction), and that reader of tokens is deleted.

**Test.** The case of this name.

**Cost.** None is known.
