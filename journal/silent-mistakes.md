# Wrong answers that a user would not notice

*The figures were recorded in 3883f49, and none is of later code.*

An independent test found no wrong bit in the engine, but several ways for a model's author to get a wrong result with
exit code 0. `tests/system/test_model_mistakes.py` has each. This entry says why each became an error or a warning.

## Too large an uptake

**The problem.** Uptake is applied once in a step, after diffusion. In `tests/models/oxygen.cpp`, a ball of cells that use
oxygen, the lowest concentration after 2 minutes should not depend on the step. *U* is the highest sum of rates in a voxel.

| Step, minutes | *U* | Lowest oxygen | Error, against 14.87 | Warns |
| ---: | ---: | ---: | ---: | --- |
| 0.1 | 3.12 | 8.13 | 45% | yes |
| 0.02 | 0.624 | 13.09 | 12% | yes |
| 0.005 | 0.156 | 14.36 | 3.4% | yes |
| 0.002 | 0.062 | 14.69 | 1.2% | no |
| 0.001 | 0.031 | 14.79 | 0.5% | no |
| 0.0002 | 0.006 | 14.86 | | no |

14.87 extends the last two rows to a step of 0.

**The limit is *U* = 0.1.** Here the error is about *U* / 5, since the worst voxel has four times the mean. If all voxels are
alike, dividing by 1 + *U* in place of multiplying by exp(-*U*) is off in the rate by *U* / 2, or 5% at the limit. The advice is
the step that would bring *U* under the limit, rounded down to 1, 2 or 5 times a power of ten. A client repeats the warning
only when that advice changes, so a growing tissue gets a few warnings, and the last one holds.

| Option | Why not |
| --- | --- |
| Test each call of `take_up` | A cell of this model takes 0.31 and a voxel 3.12. Ten cells at 0.09 would pass |
| Fail the run | Some models take up in jumps on purpose. They raise `uptake_warning` |
| Write to the node's log | Nobody reads it |
| Send a message to the clients that are watching | A run needs no client, and whoever exports later must hear it too |

So the highest *U* of each grid goes up the tree with the observables, and into the ledger's row if it is over the limit. A
maximum is the same on every layout, so a recomputed history keeps its bytes. The run's record keeps the worst so far, for
`halo status` and `halo export`. The price is that the warning comes with the first saved step and not before, but no result does either.

Secretion has the same error in time, but no limit fits it: the first deposit into an empty grid is infinitely many times
the value there. It is only documented.

## Bad pair terms

A term that is NaN or too large made the sum NaN, which a rule could store for ever. It cannot be an error where it is
computed: the engine evaluates terms for ghosts, for pairs just out of range and for agents that never ask, and which of
those it meets depends on the layout. So the error comes when a rule reads the sum. A term that *throws* had just that fault:
it failed the step of whichever agent asked first in its block, while the reference passed. Now a batch that throws is
evaluated again pair by pair, and each throw counts as a bad term. The exception's own text is lost.

## Two draws in one call

A query of clang's syntax tree, for two operands or arguments that both draw or give birth, found two places in all models of
the tree and its documents: the README's, and `chronicle` of the tests. Both now draw in the order that g++ chose.
`halo check` runs the reference on a second compiler's build. That finds the mistake only if it is reached in the steps
checked, and only if the compilers differ, as g++ and clang++ do for arguments. The query would find more, but users do not
have `clang-query`.

## Resuming an edited model

A run keeps its plug-in, which is right: its saved steps belong to that model. What was wrong was the advice. `halo run` into a
used folder now builds the model first, and names `halo resume` only if plug-in, parameters, seed and first state are the same
and the run has not failed. `halo resume` compares checksums of the source and its own headers. Compiling again would ignore
changes to comments, but needs a compiler, and would cry wolf after each upgrade of it. The paths are not in the run's
definition, or the same submission from two folders would be two runs. So on a cluster, `resume` only says which model it uses.
