# H6: sound models that failed

The review of 1c83617 found the first cases.

| What failed | Cause | Fix |
| --- | --- | --- |
| A substance that had decayed to 10^-160 | The solver's sums of products underflowed | [They are scaled](w4-substances-and-walls.md) |
| A term that divides by a distance, on a lattice | Pairs that the search found beyond the range were evaluated with an offset of 0, and then ignored | They are dropped before the term is called |
| A move by `unit` of a faint gradient | Its square lost digits, so the result was longer than 1. Below 10^-162 it was 0 | `unit` first scales a very short or long vector by a power of two |
| A branch with meters and a shorter `longest_move`, on several nodes | Its first step reads meters where agents were before a move of the old length, which was beyond the nodes' margins | The run's definition has `meter_reach`, from the saved run or an export's provenance, and margins are as wide |
| `cortex` with a `first_layer` above 90 | The populated box became two plots high, and each placed agents at heights of the other | Plots span the box's height |

**Tests.** `tests/system/test_extreme_models.py`, `tests/unit/api/geometry_test.cpp`, and `Tolerance.AnAnswerIsFoundForATinyDoseAsForALargeOne`.

**Imports.** One with no provenance, or whose agents had been moved by an edit, still failed where a node lacked a meter's voxel. An import now measures how far each agent is from
its meters, which takes one more reading of the file if a substance is metered. A meter outside the world, on which only the nodes failed, is refused.

**Cost.** Such a branch keeps the wider margins throughout. One more pass over each batch of pairs, and one more dot product in `unit`. Neither was measured. Digests change only where `unit` was given a
vector shorter than 10^-144, or 10^-15 for floats, or longer than the inverse of that.
