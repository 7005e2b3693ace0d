# Fixed voxels that change in time

**The problem.** A vessel is a region of `fixed` voxels, and a dose is a `change_grid`. A dose into a vessel lasted until the next advance put the fixed value back. The tissue saw none of it, and the exit code was 0.
Nothing else could make a drug's level in vessels follow a curve.

| How a level changes | |
| --- | --- |
| A fixed voxel keeps whatever value it has | No new call. But a wash of the whole world would empty the vessels for good, and a branch could no longer change a fixed value by a parameter |
| `fixed` takes the step | Which voxels are fixed could then change, and with that the whole operator. It could not follow a condition |
| **`world.hold(trigger, substance, value)`** | Chosen. The hold that fired last is in force |

That is a function of the step and of the conditions that have been met, so the state gains nothing, and saves, exports and branches need no change. While a hold is in force, each advance
scans the voxels, and calls the model for the fixed ones and those beside them.

| Which change is refused | |
| --- | --- |
| Any that alters a fixed voxel | Refuses a dose or a wash of the whole world, which users rightly give |
| One that alters only fixed voxels | Passes a dose whose tail lies outside the vessel |
| Decide in `setup` | Every node would scan the whole box, with values that the function may never be given |
| **One that alters fixed voxels by more than the others, in sum** | Chosen. It costs one reduction in the step of the change, and is exact, so all layouts agree |

Two more ways to lose a dose fail by name: a hold that another replaces before a substance with `every` has advanced, and a hold of a substance whose `fixed` region contains no voxel's centre.
