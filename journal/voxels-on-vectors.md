# Voxels on explicit vectors, and one stencil

**The problem.** The grids and the solver were written for the compiler's vectoriser. [That is off](bugs/w1-no-vectoriser.md), so all their loops had become scalar.
The explicit stencil was also written twice: for the blocks' grids, and for the solver's sub-steps.

| Option | |
| --- | --- |
| Highway | It compiles a file once for each instruction set, with all that the file inlines. The solver's loops are lambdas in its classes, so each would have to be cut out as a kernel with a scalar tail. Not built |
| `std::experimental::simd` | Its instructions are those of the whole build, which is plain x86-64. Not built |
| **The compilers' own vector type, behind `along_row`** | A loop's body is written once, for four voxels and for one. `with_simd` already compiles it for each instruction set |

Timed as in [search-costs.md](search-costs.md), against 2a723ab8, with equal digests. These are whole runs, with their agents.

| Seconds | Before | After | Times as fast |
| --- | ---: | ---: | ---: |
| `oxygen_ball`, a substance of a million voxels, 40 steps | 3.16 | 2.18 | 1.45 |
| `clustering` at scale 4 with `diffusion=1e5`, which has sub-steps | 4.14 | 3.52 | 1.18 |

The second row also has that model's rule on lanes. ae355da took 3.07 s for the first, against 2.16. A quarter of that run is now the agents' readings and deposits.

**What went wrong.** The first version gained only 1.31. g++ splits `{x, x, x, x}` for plain x86-64 before it inlines that into a function for AVX2, and then builds each constant anew
in every turn of the loop. A broadcast by way of integers stays whole.

**Readings.** A gradient now takes two of its four lines at once, and a deposit no longer loads as one word what it has just stored as two. With `clustering`'s rule on lanes, where 16 readings follow each other,
its gradients fell from 43 ns an update to 31, and its deposits from 39 to 25. These were not measured apart. A gradient is still a chain of two divisions, a load and three interpolations.
We had meant to work out a page's gradients at once for plain rules. With two grids that each serve half of the agents that doubles the work, so it was not built.

**One store of voxels was not built.** The blocks' store is two generations that blocks step apart, and the solver's is tiles with margins that all threads step together. Copying a block's voxels
in and out is about 3% of `clustering` and 0.5% of `cortex`, which bounds what one store could gain in time. It would still spare some 200 lines.
