# Random models

## The problem

The tests drew layouts, faults and settings at random, but ran only models that we had written. Three mistakes of compilers got through
([skipped-rounding.md](skipped-rounding.md), [no-promises.md](no-promises.md)), each in code of a shape that no test had: a round trip through
floats, a local array in a term, and `double(int(x))`.

## The design

`tests/system/random_models` writes a model's source from a seed. The alternatives were settled by argument:

| Option | |
| --- | --- |
| One model that interprets a random program | Nothing to compile, but then the compiler sees only one shape of code |
| Mutate the shipped models | Most mutants do not compile, or break a rule of [semantics.md](../docs/semantics.md) and may rightly differ |
| **Write new source that obeys those rules** | Chosen. Any difference, and any failed step, is a bug |

A model has up to three kinds, with nested fields and arrays, and any of messages, pair sums, grids, substances, reactions, readings, triggers and long moves.
Its expressions favour what compilers get wrong: tables, conversions and signed zeros. Rules hash what they compute into the agent, so one wrong bit reaches the digest.
A test fails if [api.md](../docs/api.md) names a call that no model uses. The libraries for cells and neurites are ordinary model code, and are left out.

`compare_models.py` takes the reference of g++'s [plain build](plain-build.md) as the truth. It compares with that the reference of clang++'s, and four runs: each compiler
with AVX-512, and with AVX2 or no vector instructions. A run has 1 to 8 nodes and random threads, blocks, codec, saves and layouts. A quarter of the runs stop
and are resumed on other nodes. Digests, ledgers and observables must be equal, and a recovery counts as a failure, since it would hide a crash.

halo refuses a model that has `0.0 - n` ([signed-zeros.md](signed-zeros.md)). Such a model is written again with its operands passed through a function.

## Does it find bugs?

On `1c83617`, 19 of seeds 1 to 40 fail. To tell why, we ran those again with compilers that were wrapped to drop the pragma, or else the flag.

| Seeds | Pass without | |
| --- | --- | --- |
| 2, 14, 22, 27, 31, 35 | `HALO_INDEPENDENT` | All fail with clang++, and 31 with g++ too |
| 17, 21, 23, 24, 36, 39 | `-fno-trapping-math` | All fail with g++ |
| 11 | Either | |
| 6 | Neither alone | Its g++ run needs the flag gone, and its clang++ runs the pragma |
| 12, 18, 28, 29 | Neither | The two compilers' references differ. We did not trace these to an expression |
| 38 | Neither | The solver finds no answer, as for [perfect sinks](substances.md#perfect-sinks) |

That is no blind trial: the generator was written with those bugs known. `scripts/test` runs seeds 12, 17, 31 and 38, and `--long` a hundred more.

## The campaign

On the mended engine, with g++ 12 and clang++ 14, seeds 1 to 500 had **no failure**: 1,000 references and 2,000 runs, of models with 4.3 million agent-updates in all.
A model took 35 s of processor time.

At 3edceea, seeds 740,001 to 740,242 had none either: 968 runs, and 1.9 million agent-updates. We had meant to run 500, and these were all that a busy machine did in an hour.

Seeds 2,100,001 to about 2,100,222 also vary their C++, and 222 of them ran with no failure, just after [zeroing moved into the compilers](initialisation.md#zero-by-construction). Ten had the whole comparison. The others had a reference and two runs, with g++ and clang++ by turns. A busy machine again kept us from 500.
The next 233 seeds later had the whole comparison, and none failed: 77 before g++'s plug-in ordered operands, and the rest after.
Seeds 2,200,001 to 2,200,066 then had the whole comparison, which makes 521. Of those 66, 65 agreed. Seed 2,200,062 has a metered perfect source in the voxel of a perfect sink, which [substances.md](../docs/substances.md#how-much-a-cell-took) forbids, and its reference rightly fails: the generator does not avoid that.
Only seven of them ran after [the last fixes of the order of operands](bugs/folded-initialisers-hide-their-order.md).

The models are small: they start with about 2,000 agents at most, and run for up to 20 steps. They meet no faults, and no other version of either compiler. A mistake that both
compilers' plain builds share, or one in our own headers, would not show.
