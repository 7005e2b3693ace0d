# Each sub-step takes its share of the deposits

**The problem.** A grid diffused in *S* sub-steps, and then took all of the step's secretion and uptake. An agent therefore read its own
secretion before any had diffused. Uptake had [a warning](silent-mistakes.md#too-large-an-uptake), carried through the observations, the ledger, the record and
four commands. Secretion had nothing.

| | Before | Now | The answer |
| --- | ---: | ---: | ---: |
| One cell secretes, *D* = 10, decay 1, a step of 1 (61 sub-steps) | 1.0001 | 0.022702 | 0.022702 |
| Lowest oxygen in a ball, steps of 0.1 min | 8.13 | 14.8578 | 14.858 |
| Steps of 0.01 | 13.87 | 14.8578 | |
| Steps of 0.001 | 14.79 | 14.8578 | |

**Why it is right.** Each sub-step is now *u'* = (*u* + *dt* · *Lu* + *A*/*S*) / (1 + *U*/*S*). At rest that is *T* · *Lu* + *A* = *U* · *u*, which has no *dt* in it, however large *U* is.
With one sub-step it is the old formula, so `cortex`, whose grid has one, keeps its digest. What remains is backward Euler's error in a change that is over in a
sub-step or two, as for a substance, and `sub_steps` now reduces it.

| Option | Why not |
| --- | --- |
| Fail if a grid with sub-steps gets a deposit | Users rightly do that |
| Deposit before the sub-steps | The agent then reads a pulse that has spread for a whole step: too low, where it was too high |
| exp(-*U*) in place of 1 / (1 + *U*) | Exact for a voxel by itself, but changes `cortex`, and costs an `exp` for each voxel with agents |
| Fail above some uptake | Refuses right steady states, and agents that eat in gulps on purpose |
| Solve such grids as substances | Values may be negative in a grid, and grids without deposits would change too |

**Grids with two to four sub-steps have moved to the solver.** A block hears of its neighbours' deposits only after it has stepped, and a second sub-step needs them. The blocks' code for
sub-steps is deleted. In the solver the deposits now take a round of their own, before the first sub-step. They are dense rows, the same class as a substance's rates.

A slowdown was expected, and none could be seen. Three alternating runs each, on a machine with a load of 55 to 75 on 32 cores, in seconds of processor time:

| | Before | Now |
| --- | --- | --- |
| `clustering`, `diffusion=15000` (3 sub-steps), 2 nodes of 2 threads, 500 steps | 18.2, 14.7, 16.5 | 16.7, 15.9, 16.0 |
| The oxygen ball (over 200 sub-steps), 50 steps | 1.69, 1.47, 2.08 | 1.57, 1.68, 2.07 |

It was not measured on a cluster, where such a grid now makes a node's blocks wait for each other in every step. Four tests of the stepper showed that: the grid of `tests/models/medley.cpp`
had two sub-steps, and its blocks no longer ran ahead. It now diffuses half as fast, and the old value is a case of its own. If such grids matter on clusters, blocks could instead send their deposits in a frame of their own.

`halo verify --sample` needs a wider margin for these grids: an agent's sight and the spread of its deposit now add up.

`GridSettings::uptake_warning` stays, with no effect. The guide's first model set it, and a stored run goes on only from unedited sources.
