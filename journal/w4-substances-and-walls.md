# W4: substances passed through impermeable walls

**How it showed.** At the default tolerance of 1%, a sealed shell had 95% of the outside level after one step. A sealed chamber drifted
further in each step. A steady substance lost the mass of any place with no way out. Walls that were only slow, and dense sinks, gave errors of
up to 84% of the largest value. The reference agreed, since it took the same path.

**Causes.**

- Coarse levels do not see a thin wall, so a cycle carries substance across it.
- The solver stopped when a cycle changed little. Multigrid hardly corrects the level of a chamber, so a small change did not mean a small error.
- The result was scaled as a whole to balance mass. That moved mass between chambers, in every step.

**Fix.**

- *Stopping.* The equations' inverse has no negative entry. So if no voxel's residual is above its rate of removal times some number, no error is
  above that number. The solver now tests that in each voxel. Where nothing is removed, the residual must be down to rounding error.
- *Barriers.* With `relative_diffusion`, all residuals must be, since a chamber never forgets an error.
- *Walls.* A survey finds whether any voxel is sealed off. If so, conjugate gradients use each voxel's own residual and no coarse level, and nothing is scaled.
  No operation then crosses a wall. The same method takes over when multigrid has not finished in 100 cycles.
- *No way out.* The survey floods the grid from wherever substance is removed. The voxels that it does not reach share one divisor, with which
  corrections keep their mass. A source among them fails the step at once.
- *Earlier runs.* Plug-ins now export `halo_bounds_solver_errors`. One without keeps the earlier arithmetic, bit for bit, and starting a run with it gives a warning.

Two smaller bugs went with it. Sums of products underflowed for values below 10^-160, which failed a run whose substance had decayed (H6): factors are
now scaled by a power of two. A deposit of 0 was not sent to other nodes, though it turns -0 into 0, so a digest depended on the layout.

**Tests.** `tests/unit/solver/tolerance_test.cpp` compares with Gaussian elimination, and with what a chamber must hold. With `HALO_LONG=1`, 4,000 random
dishes and 2,000 with no way out all had an answer within the tolerance. It also pins the earlier solver's bits.

**Cost.** Digests change for any substance that needed more cycles than it got. A ball of 8,000 cells on 40³ voxels, on two nodes of a busy machine:

| | Rounds, before and after | ms of processor time for an advance |
| --- | --- | --- |
| Steps of 0.1 min | 4.6, 6.1 | 4, 7 |
| Steady, with decay | 4.1, 10 | 4, 9 |
| Steady, without | 4.1, 25 | 3, 31 |
| A ball that diffuses 5 times more slowly | 8, 25 | 18, 94 |
| An impermeable shell | 9, 155 | 41, 980 |

With walls the rounds grow with the grid's side. Margins of corrections take 8 bytes a voxel in place of 4, and the solver's messages have changed.
Rates that differ by more than `tolerance` · 2^48 now fail the step. A contrast of 10^9, which used to fail, is now solved.

**What failed.** With a fresh residual in every local cycle, 12 of 2,000 dishes found no answer: its rounding error spoils the directions. The
residual is now carried along, and made afresh to accept. Then places with no way out failed, where diffusion varied: the rounding error of their fast
voxels spreads to the slow ones and cannot be removed, so their limit is that of the fastest. Labelling the chambers and scaling each was not built,
since it does nothing for a wall of 10^-9.

**The attack.** 460 random dishes on real nodes, against a sparse LU, held. But a steady chamber whose only sinks were 10^-12 of its diffusion kept its level, where the
answer is 0: their residual passed for rounding error. Such sinks no longer count as a way out, and a place that has no other fails the step. The limit is cautious, so it
also fails some that had a right answer. Computing that level would take sums for each chamber. A wall whose voxels were also `fixed` was not seen as one, and let a trace through; now it is.

**Still open,** each with a test in `test_sound_models.py` that is expected to fail. The chamber with weak sinks fails, though it has an answer. Two other steady chambers
are wrong, with no error. One has a decay of 10^-15 of its diffusion or less, behind a wall whose voxels are `fixed`: it keeps its level, where the answer is 0. The other is 2,000 voxels
long, behind a wall of 2 · 10^-12: it is off by 3.7% with a tolerance of 1%. No fix has been tried for those two.

**Not changed.** A plain grid takes secretion once a step, as it does uptake. That is its definition, which semantics.md gives, and what substances are for.
