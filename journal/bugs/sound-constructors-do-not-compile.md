# Sound constructors did not compile

An independent test of the engine found it.

**How it showed.** A class over `std::array<double, size>`, or a template that delegates and is its own base, was refused.

**Cause.** halo spelled the base in the list, where its names meant something else.

**The fix.** The compiler now [zeroes by construction](../initialisation.md#zero-by-construction), and that reader of tokens is deleted.

**Test.** The case of this name.

**Cost.** None is known.
