# Sweep ignores index of points

An independent test of Python found it. A sweep's `points` have a parameter in their index, as `set_index` and `groupby` leave it; every run gets the model's default, and the result is labelled with the values that were not used.

**Cause.** The index gave only labels.

**Fix.** A named level of the index is a parameter if the model has one of that name.

**Test.** `clients/sweep_ignores_index_of_points`. **Cost.** One `describe`, if the index has a name.
