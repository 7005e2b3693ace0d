# `integrate` passed notches and dips that its samples showed

**Who found it.** Random equations. The first form was a known issue.

**How it showed.** With rates that are no formula, half of the calls passed abs(1 - *x*) / (*K* + abs(1 - *x*)). With 100 times the tests' seeds, a dip of 2 · 10^-6 was passed too, and while we mended these, a kink with a narrow balance.

**The cause.** Only a formula looked for a place at which a rate falls without turning. The search called a stretch smooth on one difference, which can vanish by chance. And an unstable explicit sub-step was taken if its error was below the tolerance, though the balance was narrower than that.

**The fix.** Sampled rates get the same test for a dip, and land on its tip. A difference that is far below that of the stretch around it is doubted. Roughness counts as rounding error only if it lasts to the end of the search. An unstable sub-step is never taken on the long way. **Still open:** 2 of 60 notches that only touch 0 are passed, as are 10 of 20,000 dips, all within ten times of the limit. [Level sides cannot be found](../doubt-shortens-a-sub-step.md#what-is-left).

**The test.** `ANotchWhoseFlanksShowIsNotPassedThoughItsRateOnlyTouchesZero` and `ADipIsNotPassedBecauseOneStretchSeemsSmooth` in `ode_test.cpp`.

**What it cost.** Rates that are abrupt, or lose digits, take up to three times the calls.
