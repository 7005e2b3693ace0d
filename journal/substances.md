# Substances: fast diffusion, and rates that act throughout a step

*The figures were recorded in 6705fc0, dd3347c, 3a68d03 and 95c7100, and none is of later code.*

When to stop, and what to do at walls, have since changed: see [W4](bugs/w4-substances-and-walls.md).

## The problem

Oxygen diffuses at 100,000 µm²/min, on voxels of 20 µm, in steps of 0.1 min. A [grid](grids.md) then takes over 200 sub-steps, with a
margin wider than the region, and uptake comes once, after them all. A ball of cells (`tests/models/oxygen.cpp`) met 8.1 mmHg where the
answer is 14.858. It took 2,000 steps of 0.001 min to get 14.79.

Unless they say otherwise, timings below are from a machine of 32 cores with a load of 35 to 90. Trust the counts, and only large ratios of times.

## Two solvers

**Runge-Kutta-Legendre** steps are explicit, and *s* stages reach about *s*² times as far as one sub-step. They need only neighbours, and
conserve mass by themselves. **Multigrid** solves a backward-Euler step at a cost that does not depend on its length, but it is a barrier.
Both were built on the same tiles and messages, and run on real nodes (`experiments/legendre_steps.patch`).

The lowest oxygen that a cell meets, in `oxygen_ball`:

| Step | Minutes | Converged | Multigrid | Legendre, first order | Legendre, second order |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 0.1 | 20.89 | 24.66 | 12.82 | 24.55 |
| 0.1 | 0.5 | 15.14 | 15.55 | 14.90 | 15.33 |
| 0.1 | 2 | 14.858 | 14.858 | 14.858 | 14.858 |
| 1 | 1 | 14.87 | 15.13 | 12.76 | 28.17 |
| 1 | 2 | 14.858 | 14.869 | 15.15 | 22.66 |
| 1 | 4 | 14.858 | 14.858 | 14.864 | 17.65 |

Legendre steps are stable, but hardly damp what they do not resolve, so the second order is the worse with long steps. The first order
undershoots, and a cell that meets too little oxygen may die of it.

With `side=4000`: 8 million voxels, and 1.4 million cells. Times are mean steps in ms, of two runs, with the cells' own work.

| | Multigrid | Legendre, first order | Second order |
| --- | --- | --- | --- |
| Steps of 0.1 min, 1 node | 490, 466 | 599, 614 | |
| Steps of 0.1 min, 8 nodes | 127, 234 | 267, 361 | |
| Steps of 1 min, 1 node | 518, 618 | 1,520, 1,698 | |
| Steps of 1 min, 8 nodes | 269, 386 | 952, 1,480 | |
| Rounds on 8 nodes, for 0.1 min | 4, and 3 for each further cycle | 5 | 6 |
| Messages that a node sends | 21 | 35 | 42 |
| Bytes that it sends, without deposits | 1.3 million | 8.8 million | 11.3 million |

Multigrid was chosen. It wins on each line, most of all in bytes, which cost about 5 ns each between machines. It gives a steady state for
nothing, and takes any uptake, where Legendre steps must know the largest in the world beforehand. The Legendre kernel has not had the
blocking for the cache that the multigrid's has, so it could gain on one node, but not in bytes.

A split implicit solver, as in PhysiCell, was not built. Its sweeps run along whole lines, so for the same bits each node must wait for the
one before it, six times a step; and splitting uptake from diffusion is the error that we set out to remove.

## A cycle in three rounds

An ordinary V-cycle exchanges margins after every sweep on every level: some thirty rounds. Ours smooths only on the way up.

- The way down is then sums of children, which need no neighbours if cuts lie on multiples of four voxels. So the solver has *tiles*, which are
  the layout's boxes with their cuts rounded. Most small moves of a cut change no tile.
- The way up needs no neighbours either, if each level comes with a margin. The margin halves with each level and grows by four sweeps, so
  it never passes ten cells.
- After two levels the problem is a 64th of the size, and goes to fewer nodes: to one, if it has at most 2^17 cells.

That is one round down, one up, and one for the correction's margins and the totals. Tiles only decide who computes what, so the bits are
the same on every layout. The reference has none of this, and agreed to the bit on its first run, and then on 4,000 random worlds whose
layouts changed at every step (`HALO_LONG=1 build/bin/solver_test`).

## What the cycle needed

The share of the worst voxel's error that is left after one cycle, and after each of twelve (`experiments/multigrid_variants.py`):

| | Plain | Residuals weighed at walls | And conjugate gradients | And resistances in series |
| --- | --- | --- | --- | --- |
| The ball, step 0.1 min | 1.28, 0.13 | 0.24, 0.17 | 0.23, 0.10 | 0.23, 0.10 |
| The ball, steady | 4.30, 0.16 | 0.26, 0.23 | 0.25, 0.13 | 0.25, 0.13 |
| A sheet, steady | 19.27, 0.17 | 0.17, 0.17 | 0.17, 0.13 | 0.17, 0.13 |
| Strong sinks in single voxels | 0.06, 0.56 | 0.06, 0.56 | 0.06, 0.36 | 0.06, 0.36 |
| Vessels in a sheet | 0.30, 0.41 | 0.30, 0.41 | 0.31, 0.22 | 0.31, 0.22 |
| A ball that diffuses 100 times as fast | 8.12, 0.91 | 0.52, 0.77 | 0.52, 0.43 | 0.38, 0.50 |
| An impermeable shell | 6.45, 0.98 | 0.26, 0.68 | 0.25, 0.59 | 1.22, 0.83 |

We had planned one fixed cycle a step, and expected it to leave a tenth. The first column is why not: with no smoothing on the way down, a
residual beside a fixed wall is taken for a source half a coarse cell inside, and the first cycle overshoots up to 19 times. Weighing it by what
the wall does not absorb cures that. Vessels and barriers stay slow, so cycles repeat until they change little, and conjugate gradients keep
them from diverging. Both need sums over the grid. Those are exact over fixed bricks, so all nodes stop after the same cycle, and they ride in a round
that was needed anyway. Adding resistances in series on coarse levels, which we thought would help barriers, made them worse.

## Perfect sinks

An independent test gave 100 cells a clearance of 10^6, on voxels whose diffusion has a rate of 6, and the solver found no answer in 500 cycles.
Our "strong sinks" above had only 100.

The first guess was that coarse levels overrate a sink, since they spread its loss over a whole cell. They do, but that costs only a cycle. The
cause was the sweeps. Interpolation puts its neighbours' correction into a sink, and four weighted sweeps leave 0.09 of it there. Conjugate gradients
weigh that by the sink's loss, so it outweighs all other errors, and the best step along the correction is next to 0.

Cycles to the default tolerance (`experiments/strong_sinks.py`); a dash means no answer in 500:

| | Clearance | Before | Sinks balanced in each sweep | And their loss capped on coarse levels |
| --- | --- | --- | --- | --- |
| 100 sinks in 16³ | 10^3, 10^4, 10^6, 10^40 | 5, 8, -, - | 5, 5, 5, 5 | 4, 4, 4, 4 |
| 3 sinks in 32³ | the same | 5, 7, -, - | 4, 4, 4, 4 | 3, 3, 3, 3 |
| A ball of sinks | the same | 3, 5, 13, - | 3, 3, 3, 3 | 3, 3, 3, 3 |
| 10 sinks in a sheet | the same | 6, 7, -, - | 5, 5, 5, 5 | 4, 4, 4, 4 |

The second column was chosen. The third needs two more passes over the finest level, for one cycle. A voxel counts as a sink from 1,024 times its other
losses. Below that the old sweeps do as well, so other models keep their bits: `spheroid` and `oxygen_ball` do. Falling back on another method after 500
cycles would have kept every old bit, but would have spent those cycles in every step.

The sweeps gained a comparison. In two runs of `solver_cost.cpp` on a busy machine, a cycle on 200³ took 12.9 and 12.1 ns a voxel, against 12.4 and 12.9
before. On 20³ it took 15.5 and 15.0, against 13.6 and 10.5.

We then gave the reference random equations, with clearances up to 10^60 and tolerances down to 10^-9:

| Found no answer | Before | After | What is left |
| --- | --- | --- | --- |
| Of 1,500 with even diffusion | 302 | 8 | Six have a clearance of 10^60. Two ask for 10^-9, with diffusion 10^14 times the decay |
| Of 800 with a ball or a shell whose `relative_diffusion` is 0, or 10^±3 to 10^±9 | 272 | 131 | 88 have a factor of 10^6 or 10^9. Eight of the 131 had an answer before, all with factors of 10^6 or more, up or down |

So the solver can still fail, and its advice mattered. It had told every steady substance to get decay or consumers. Now it says so only if nothing
was removed in any cycle, and otherwise names only settings that the substance has. The tests follow the advice, which must then help.
`Convergence.AgentsWithHugeClearancesActLikeFixedVoxels` tests the sinks.

## Mass

A solve that stops early does not conserve mass. Recomputing each voxel from the fluxes of the approximate answer would, but multiplies its
error by the stiffness, 300 here. Carrying the residual into the next step conserves only a sum that no user can see. So the result is
clamped at 0 and scaled by supply over demand, and a cycle is accepted only if that factor is within the tolerance of 1. The total is then right
to 4.4e-16. The price is that the scaling is not local: 0.3% of what was made inside an impermeable shell got out.

A cell's uptake is known only after the solve, when it may be on another node. Having the engine write to agents would tie the solver to migration.
A `Meter` is an ordinary field that says where the cell was, and the means of the last advance are an ordinary grid, so saves, digests
and exports needed no change. The random layouts found the one hole: an agent can cross a periodic wall that the substance does not. That is refused.

## Sub-steps

One backward-Euler step of 1 min leaves about a tenth of a transient that is really over. Two-stage schemes of second order overshoot
there instead. So `sub_steps = 0` takes as many as keep the slowest mode within a sixteenth: one for 0.1 min, three for 1 min, and one again for 6 min.

## Speed

`experiments/solver_cost.cpp`, the median for one cycle on one thread:

| Voxels | 20³ | 40³ | 100³ | 200³ |
| --- | --- | --- | --- | --- |
| ns a voxel | 13.7 | 10.5 | 11.1 | 15.7 |
| With 6 threads, on a quieter machine | 21.6 | 7.5 | 3.5 | 3.6 |
| With `relative_diffusion` | 24.3 | 24.2 | 41.5 | 51.7 |

The first version took 1.50 times as much processor time on 8 nodes as on one, mostly in copies, page faults and the network. Corrections and
coarse levels are now cut to the upper half of a double. That halves their bytes and, unlike a float, keeps the range. Deposits leave out their
zeros, coarse losses travel once in an advance, and messages are framed in place. Aligning the sweeps' rows to cache lines took their share of
one node's time from 27% to 19%.

**The aim was that 8 nodes be 6 times as fast as one, and they are 4.4 to 5.0 times.** `bench/oxygen.py`, in a few minutes when the machine was
nearly idle:

| | Seconds | Computing, ms a step | Waiting, ms a step |
| --- | --- | --- | --- |
| 1 node | 33.40, 33.41 | 319, 319 | 0.2 |
| 8 nodes | 7.55, 6.67, 7.07, 7.51 | 50, 48, 47, 51 | 19, 13, 16, 18 |

Margins, their deposits and their packing add a fifth to the computing, which alone would allow 6.5. The rest is waiting: for four or more rounds
in a row, each through the loop's thread and TLS, and for the node with the coarse levels. Gathering only at 2^15 cells took 6.57 s in the one quiet
run that it had. That is too little to go on, and it costs two more rounds, so it was not kept. Two things were not tried: sending the
deposits with the step's own frames, and computing a tile's interior while its margins travel.

The small ball takes 0.38 and 0.48 s for 20 steps of 0.1 min, of which 0.05 s is stepping. The grid needed 2.9 s for its 2,000 steps. Both
leave out compiling the model, which takes about 3 s the first time.

At first every node rebuilt its arrays, and called the model's functions again, whenever any tile moved. With cuts that slide in every step,
that is nearly every step on a large cluster. Now only the nodes whose own tiles move do so.

## Not done

- Reactions are explicit, so a fast one costs a solve for each of many sub-steps.
- A node's tile follows its box, which is balanced for agents and voxels together, but the two are computed one after the other.
- One node solves the coarse levels for each group, while the others wait.
