"""A rule has a lambda, and then `static const double kept = halo::exp(-rate);`. With g++ 14 as $HALO_CXX the
run fails, and says that the rule changed what all agents share.

g++ gives a static a second symbol if an older ABI spelt its name otherwise. g++ 14 does that for lambdas,
such as the one in halo's own check. g++ 12 seldom does, so the second model shows the same with it.

Class: broken promise (a regression)
Promise: docs/repeatable.md: "A `static` may still be initialised when it is first reached"; docs/install.md:
  $HALO_CXX may be newer than g++ 12
Cause: allow_static_of in src/model/static_watch.cpp frees a static by its name, and still watches its alias.
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

COUNT = "const auto count = self.neighbours().count([](auto other) { return other->value < 1; });"
STATIC = "static const double kept = halo::exp(-rate);"
HELPER = "template <class T> auto decay(T) -> %s { static const double kept = halo::exp(-1); return kept; }"
results = {
    "after a lambda": run(
        colony(
            (STATIC + COUNT if CONTROL else COUNT + STATIC) + "self->value = kept * count;",
            members="double rate = 0.1;",
        ),
        1,
    ),
    "in a template": run(
        colony(
            "self->value = decay(1);",
            before=HELPER % ("double" if CONTROL else "decltype(1.0 * __alignof__(T))"),
        ),
        1,
    ),
}
told = "; ".join(f"{name}: {result}" for name, result in results.items())
if any(result.code is None for result in results.values()):
    no_case(told)
(bug if any(result.code != 0 for result in results.values()) else ok)(told)
