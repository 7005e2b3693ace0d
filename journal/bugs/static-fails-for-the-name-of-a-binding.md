# A static failed for the name of a structured binding

An independent test of a new fix found it, before any release had it.

**How it showed.** After `const auto [x, y, z] = self.position();`, a static from `size.x` failed the run.

**Cause.** The check captured every binding whose name was among the static's tokens.

**The fix.** A reference stands in for the binding, and the compiler decides whether to capture it.

**Test.** The case of this name.

**Cost.** None is known.
