# `integrate` passed a pole of two variables

**How it showed.** With the rate *s* / (*K* + *s*), where *s* = 1 - *x* - *y* and *K* = 10^-6, it made 22 times the total, or failed. An independent test of the solver's fixes found it.

**The cause.** The two variables were nudged to opposite sides, so their slopes differed by 3%, and sub-steps crept up to the pole. There the huge Jacobian made [the search](integrate-passes-a-narrow-pole.md) take the pole for rounding error.

**The fix.** Once a pole is met, differences are central, their nudges are shorter, and the Jacobian no longer excuses roughness.

**The test.** `integrate_passes_a_pole_of_two_variables.py` in `tests/cases/science`.

**What it cost.** It is right down to *K* = 10^-8. With 10^-9 the step fails and says so, which `integrate_fails_beside_a_very_narrow_pole.py` shows.
