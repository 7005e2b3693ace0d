# W12: `chance`, the eaten eater, and a neurite's diameter

The review of 1c83617 found the first cases.

**`chance(p)` was never true below 1.2e-10,** and was off by up to that much for any *p*, since it compared one word of 32 bits. It now draws another word when the
first leaves the answer open, and so is exact. That happens once in 2^32 calls, so only runs with billions of calls change. The test finds, by bisection over the
words, the probability with which it is true: `Random.ChanceIsExactForTinyProbabilitiesToo`.

**An eater that was eaten lost the meal that arrived in that step.** `is_eaten` comes first in a rule, and sent the body without it. It now adds the meal.
The test is `test_an_eater_that_is_eaten_passes_its_meal_on`. The header's one exception remains: a meal is lost if its eater is removed in the very step in which the prey
gives itself up. The prey cannot know that, and asking would take another step and a field.

**`Mechanics::move` overwrote a segment's diameter, and nothing said so.** neurites.md now gives the rule, and `tapers = false` leaves the diameter to the model. One that is too
thick for the range of contact fails the step. Keeping any diameter that differs from the library's last was rejected: it would taper a model's own value
whenever that happened to be equal. The tests are in `test_neurite_library.py`.

**Cost.** One more comparison in `chance`. Models in which a cell both eats and is eaten get other digests.
