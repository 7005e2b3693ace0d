# A rule with `std::regex` took minutes to compile

A review of the open bugs listed it.

**How it showed.** 115 s for one model. One that also builds its expression in the rule had not compiled after 300 s, with 0.2.0 either.

**Cause.** All that a rule calls is inlined into the loop over agents, and here that is a recursive parser.

**The fix.** halo marks libstdc++'s two entries to compiling and matching as `noinline`. The model then compiles in under 20 s.

**Test.** `test_a_rule_gets_no_copy_of_the_whole_of_std_regex`.

**Cost.** One call for each match. Another library of that size would still be inlined.
