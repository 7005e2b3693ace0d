# Units, and enums by name

**The problem.** In [the third study](third-study.md) a table that said `resistant` was refused, a legend said `1`, and every axis was labelled by hand.

| Where names come from | |
| --- | --- |
| A list in `setup`, as for a parameter | No existing model gains, and a list can disagree with its enum in silence |
| magic_enum | A model sees only the standard headers and ours. It also makes one template for each value |
| **One template of the values 0 to 255, whose `__PRETTY_FUNCTION__` is split when the model loads** | Chosen. It is 60 lines |

g++ 12 and clang 14 agreed on ten of eleven awkward enums: local, unnamed, of `bool` and `char`, with aliases and with letters beyond ASCII. clang has no names for an enum inside a class template
if none of them is ever used. Such values keep their numbers, so names are in no comparison of two schemas.

**Numbers stay the default** in CSV and in DataFrames. With names, a released program's `people.health == 1` would match no row, and raise nothing. Legends and imports always take names, since no program can break there.

**Units only label.** If a substance took its `time_step` from them, adding a label could change a result.

**Time is not the step times its length.** That was the first design. But the length is usually a parameter, so a branch can change it, and its whole past would have been drawn stretched.
A branch therefore stores the earlier lengths, and only if they differ. For the same reason each run of a sweep brings its own times and bins, and they become one coordinate where all agree.
They come in the first line of the run's own output; a `halo describe` for each would have cost a small run [another fork](many-small-runs.md).
