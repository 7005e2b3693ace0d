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
| **Momentum, from each voxel's own rates** | All 60 within 0.001 |
| Dropping whatever is below the rounding error | Not built: cheap, but by theory it slows a front by about 0.5% |

The first form of Chebyshev's strides had a wrong sign, diverged, and passed nearly every test, since elimination took over. A test now bounds the rounds.

**Cost.** Momentum takes cycles in proportion to the length of diffusion in voxels: about 50 where `diffusion` · time / side² is 2.5, in one dimension. A reversible binding is a loop too, and pays that though it multiplies nothing.
Solving to 10^-9 in place of rounding was tried for substances without reactions. It left meters off by 10^-6, and did not bring the simulator's slowed runs within their time, so it was dropped.

**Left.** If diffusion somewhere reaches across the whole grid in a sub-step, momentum would take too many cycles. Conjugate gradients then stand in, and a front in a far slower place may run ahead. So may one that agents relay, and no reaction, in a substance with `relative_diffusion`.

**Tests that changed.** `OrdinaryDishesKeepTheirBits` pinned one digest for steady and other substances. It now has one for each. That of the steady ones is 0.2.0's, as the same test linked with that release's solver showed.
The test of a cycle's rounds now uses a steady substance, which can still end in one cycle, and a second pins the nine cycles of its former substance.

## The cost on slow machines, and a limit that was wrong

Some simulated encores drag every task or frame by up to a second, and then add a lasting fault. Their limit was three minutes and twice the pace *without* the drag. With ten cycles in a solve, three schedules passed it with no fault at all:

| Seed | The limit | With the drag alone | With the drag and the fault |
| --- | --- | --- | --- |
| 5000036 | 193 s | 248 s | 203 s |
| 10005000005 | 220 s | 253 s | 240 s |
| 5000308 | 215 s | 346 s | 448 s |

The drag alone is the longest of a schedule's encores. Solving only to 1e-9 did not help. So a model with a substance that passes the old limit is now held to its dragged pace and the same three minutes.
An independent review found the first form weaker, since any slowdown would raise its own limit. As it asked, the dragged pace may be at most twice the old limit, and other models keep that limit.
