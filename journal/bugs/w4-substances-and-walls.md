# W4: substances passed through impermeable walls

The review of 1c83617 found the first cases.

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

## The second fix: a bound on the error

**How it showed.** Two steady chambers were still wrong, with no error. One had a decay of 10^-16 of its diffusion, behind a wall of `fixed` voxels: it kept its level, where the answer is 0. The other was 2,000 voxels
long, behind a wall of 2 · 10^-12, and was off by 3.7%. Of 5,000 random dishes with such faint rates, 3 were wrong and 2,904 failed, though all have an answer. A dose that fell on a fixed voxel also widened the tolerance.

**Cause.** A residual below 2^-48 of the diagonal passed for rounding error. The error that it stands for is that share times the *amplification*, the number of jumps that a molecule makes before it is removed. Nothing bounded that.

**Fix.** [semantics.md](../../docs/semantics.md#substances) has the details.

- *The amplification is bounded first.* Mostly the settings or the survey do that. Otherwise a probe solves the equations roughly with the diagonals as gains. The inverse has no negative entry, so any such approximate answer is a proof.
- *The stopping test adds up* the residual's share, the amplified rounding error and the scaling for mass. A place with no way out must also be level, and its mass may have drifted only so far.
- *Where no bound is found, one node eliminates.* Removal is kept apart from the links, so nothing is subtracted, and the level of a chamber is as exact as any other value. The reference shares that code.
- *Earlier runs.* Plug-ins export `halo_bounds_rounding_errors`. One without keeps its solver, and `resume` now warns of that, as `run` did. Saves of both earlier solvers resume to their own digests (`test_old_mistakes.py`).

**Tests.** `ExtremeDishes` and `Walls` in `tolerance_test.cpp`, against a banded elimination and analytic levels; with `HALO_LONG=1`, 40,000 dishes are all solved within the tolerance. `Solver.FaintRates...` compares random layouts
with the reference. Three digests pin the first solver, the second, and that ordinary dishes have the second's bits. The `Advice` tests for a huge contrast and a tight tolerance now show the second solver's advice, and that the present one solves both.

**Cost.** The iteration is unchanged, so bits change only where the old answer could not be shown to be right. Eleven settings of a ball of cells, on 40³ and 100³ voxels, kept their digests, and took up to a third longer where they needed a probe. A survey
takes 8 more bytes a voxel. Elimination takes 10 s on 40³ voxels and a minute on 50³, during which the other nodes wait, and up to 1 GB that no memory limit counts. The protocol's version is raised, and a run's definition has `solver_version`.

**What failed.** An iteration that cannot converge sometimes overflows, which at first failed 17 dishes in some thousands. It is now eliminated too, and its arrays are cleared. A bound from the resistance of the shortest way out needs no probe, but would refuse
ordinary walls on large grids. Twice the precision would only move the limit.

**A second attack** held: 390 random dishes of up to 160 voxels on real nodes, against an elimination with 400 digits.

**What that left.** Equations that need elimination failed on a grid of over about 50³ voxels, with the reason, though they have an answer. That includes a few for which the second solver's answer happened to be right.

**Not changed.** A plain grid takes secretion once a step, as it does uptake. That is its definition, which semantics.md gives, and what substances are for.

## The third fix: an incomplete elimination

**Fix.** Where elimination would make too many links, each neighbour of an eliminated voxel is linked to only one or two stronger ones, drawn from a fixed seed. Those factors correct a guess until each value changes by less than 2^-40 of itself.
Residuals are kept as flows along links, so rounding within a chamber adds nothing to its total. That stopping test is no proof, as the multigrid's is, but it is a thousand times below the tightest tolerance.

**What failed.** At first a new link took its whole flow, though a strong sink had made its rate tiny. Rounding then left 10^-27 where 10^-36 was right. The sink's part of the flow now goes with the removal.
One dish in 3,000 never settled in a place that was 10^-17 of the largest value. After 1,000 corrections, 2^-40 of that largest is now enough.
With one strand to a link, 82 of 300 dishes diverged at first and had to start again; with two, 27; with four, none, but in half as much memory again. Conjugate gradients were not tried, since their sums do not see a faint chamber.

**Tests.** With `HALO_LONG=1`, `elimination_test.cpp` has 3,000 dishes with rates up to 10^100 apart. Each value is within 10^-9 of the whole elimination's, or within 10^-30 of the largest. `test_extreme_models.py` solves a leak of 10^-15 on 64³ voxels.

**Cost.** No bits change. A sub-step took 14 s and 350 MB on 64³ voxels, and 124 s and 1.6 GB on 128³, with about 130 corrections. In the whole elimination's order of voxels, 64³ took 34 s, and 128³ over nine minutes and 3.9 GB.

## The fourth fix: memory that is counted

Over 2^21 voxels the step still failed, only because one node would hold all equations in memory that no limit counted. That node now claims 900 bytes a voxel against its limit first, and the run stops as for any lack of memory if they do not fit.
The bound is now 2^27 voxels, for the 32-bit numbers of links. 130³ voxels took 23 s and 2.0 GB; nothing larger was run. The work is still one core's.

`test_extreme_models.py` has both. The test of the advice for too many voxels pinned the old bound, and now asks the check itself about 513³.
