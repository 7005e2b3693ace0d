# Errors that add up

**The problem.** The solver kept its tolerance in each sub-step, and the reference agreed, yet whole runs were wrong twofold. Later steps, reactions and meters multiply what one sub-step may leave.
Only a direct solver of the same equations, over a whole run, showed that.

**The choice.** A substance whose errors outlast a sub-step is solved to rounding: 10 or 11 cycles in place of 1 to 3. Supply and demand must balance to rounding too, since nothing else tests the flow
into a sink of 10^16. Steady substances without reactions or meters keep their iteration.

Rounding is not enough where reactions multiply a trace: 10^-16 becomes 1 in 37 times the growth's time. For substances with `fixed` or `relative_diffusion` that feed a loop of reactions, these were tried:

| Method | Result |
| --- | --- |
| Multigrid that stops at the length of diffusion | Not built: where diffusion varies there is no one length. Without those settings it is right, and stays |
| Conjugate gradients with local corrections | The far end of a channel still ignited. They fit the places with the most substance, and blow up a trace where diffusion is faster |
| Chebyshev's strides, for the bound on the amplification | 2 of 60 fronts were off by over 0.01. Errors fade as in the fastest place, and so run ahead in a slower one |
| The same for twice the bound | A wrong guess: 8 of 60 were off by over 0.001 |
| Momentum, from each voxel's own rates | All 60 within 0.001. It was chosen, and [then replaced](#traces) |
| Dropping whatever is below the rounding error | Not built: cheap, but by theory it slows a front by about 0.5% |

The first form of Chebyshev's strides had a wrong sign, diverged, and passed nearly every test, since elimination took over. A test now bounds the rounds.

**Cost.** Momentum takes cycles in proportion to the length of diffusion in voxels: about 50 where `diffusion` · time / side² is 2.5, in one dimension. A reversible binding is a loop too, and pays that though it multiplies nothing.
Solving to 10^-9 in place of rounding was tried for substances without reactions. It left meters off by 10^-6, and did not bring the simulator's slowed runs within their time, so it was dropped.

**What that left.** If diffusion somewhere reaches across the whole grid in a sub-step, momentum would take too many cycles. Conjugate gradients then stand in, and a front in a far slower place may run ahead. So may one that agents relay, and no reaction, in a substance with `relative_diffusion`.

**Tests that changed.** `OrdinaryDishesKeepTheirBits` pinned one digest for steady and other substances. It now has one for each. That of the steady ones is 0.2.0's, as the same test linked with that release's solver showed.
The test of a cycle's rounds now uses a steady substance, which can still end in one cycle, and a second pins the nine cycles of its former substance.

## Traces

Momentum was used where the settings showed a loop of reactions. But agents can close a loop too, and no setting shows that. Dense sinks also shorten the reach of diffusion in a plain substance, whose coarse levels then carry traces too far.
And momentum took 60 to 90 times as long in two models whose diffusion reached far.

**The choice** is to look at the result, and not at the model. If some voxel is below 1,024 times the bound on the error, the same solver runs again on the residual of those voxels alone. Its errors are a share of *their* size.
That repeats down to 2^-100 of the largest value, usually in two runs. A steady substance that is solved only to its tolerance first goes on until its error is below its lowest value. Momentum, and the search for loops, are gone.

| Other ways | Why not |
| --- | --- |
| Momentum for every substance | Its cycles grow with the reach of diffusion, or with that in the fastest place |
| Local corrections for the faint voxels alone | The same, in a faint chamber or between dense sinks |
| Coarse corrections only where a cell is narrower than the local reach | No cycles more, but no bound either, and it crosses a wall of fixed voxels |
| Going on down to 2^-900 | Up to 24 runs for any slow substance that starts in one place |
| Setting what is below the last level to 0 | It kills a faint seed because something else is bright. Such voxels keep their mass instead, and only do not diffuse |

A cut at ε slows a front that its leading edge pulls by π² / (2 ln² ε) in the long run, which is 0.1% here. An isolated strong sink is no trace, since the test is on what a voxel would hold without its own sinks. So it costs nothing.

**Results.** With `HALO_LONG=1`, 200 fronts that agents relay and 60 that reactions drive are all within 0.001 of a direct solver, and in 200 dishes each value down to 10^-30 is within 0.1%. Before, 6 of the first 10 relayed fronts were not.

**Cost.** A substance with traces takes up to three times the cycles, and 16 more bytes a voxel. One without keeps its cycles and its bits.

**A test that changed.** Of the 27 steady dishes of `OrdinaryDishesKeepTheirBits`, 11 have values below their errors, and so new bits. The other 16 are pinned to the sum of their digests from before.

## The cost on slow machines, and a limit that was wrong

Some simulated encores drag every task or frame by up to a second, and then add a lasting fault. Their limit was three minutes and twice the pace *without* the drag. With ten cycles in a solve, three schedules passed it with no fault at all:

| Seed | The limit | With the drag alone | With the drag and the fault |
| --- | --- | --- | --- |
| 5000036 | 193 s | 248 s | 203 s |
| 10005000005 | 220 s | 253 s | 240 s |
| 5000308 | 215 s | 346 s | 448 s |

The drag alone is the longest of a schedule's encores. Solving only to 1e-9 did not help. So a model with a substance that passes the old limit is now held to its dragged pace and the same three minutes.
An independent review found the first form weaker, since any slowdown would raise its own limit. As it asked, the dragged pace may be at most twice the old limit, and other models keep that limit.
