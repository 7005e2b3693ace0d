# Following plain numbers let a static keep their address

An independent test of the fixes found it, before any release.

**How it showed.** `static const auto add = [&](double x) { sum += x; };` passed, and wrote to its first caller's stack. And with clang++, a number that came from a binding in the head of a `for` did not compile.

**Cause.** [A number counted as constant](static-from-a-head-or-a-number-fails.md) whatever the static did with it. Bindings were looked for only in blocks.

**The fix.** It counts only for a static that is a number or a vector of them. Bindings in heads are found too.

**Test.** The cases `static_lambda_keeps_a_local_of_its_first_caller` and `static_beside_a_number_from_a_binding_does_not_compile`.

**Cost.** `static const auto x = b;` needs a `const` `b`, as before.
