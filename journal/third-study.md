# A third study, from the documents alone

**The question.** Do resistant bacteria protect sensitive neighbours, by breaking an antibiotic down? The first state was a made-up table of 300 cells, as ImageJ saves one. The model has a drug from the rim, two equations
in each cell, pushing, division and a table of events. Then came a film, a sweep of 18 runs over dose and enzyme, and a figure. At a dose of 2, no sensitive cell survived a clearance of 200, and 9,500 did at 2,000.

The model of 50 lines compiled and ran at the first try, and the sweep's series equalled the single run's. Nothing was lost or wrong. Whoever did the study had not read the source, but did the mending afterwards.

| What stopped or misled | Now |
| --- | --- |
| The column `strain` held `resistant`, and was refused for not being a number from -2147483648 up. Results and legends said `1` | [Enums have names](units-and-names.md) |
| `sweep(first_state=...)` was refused, with a list of options that lacked the right one. It is `start`, which the guide showed only for branches | Both are taken |
| A film with `grid=` had 3 pictures where the same call without it had 61, and said nothing | A warning says that frames hold no grid. They still hold none |
| A complaint about a DataFrame named a temporary file and an HDF5 path. ImageJ's first column is called by one space, and could not be seen in it | It names `first_state`, the kind, and the column in quotes |
| No axis had a unit, and time was in steps | `world.units` |
| A histogram's bins had only numbers | A sweep gives their centres |
| The cell's equations needed Euler's method by hand | [`halo::integrate`](equations-in-a-cell.md) |
| `describe` left out the table of events | It lists it |

Left as it is: a sweep has one first state, so several plates take several sweeps.
