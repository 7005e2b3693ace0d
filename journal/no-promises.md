# No promises about a model's code

## The problem

The loop that calls a pair term had `HALO_INDEPENDENT`: `ivdep` for g++, and `assume_safety` for clang++. We meant that the loop's arrays do not
overlap. But the term is inlined into the loop, and if it has a local array, all turns use that one array. An independent test wrote

    const double by_type[] = {pair.distance, 1 - pair.distance};
    return by_type[pair.other.type];

and got gross errors that varied with the layout: with clang++ on every instruction set, and, for an array that is written by index, with g++
on AVX-512. The same test found that `double(int(-0.5))` was -0 with AVX2, through `-fno-trapping-math`.

## What we tried

The machine was busy and has no counters. So [plugin_timer.cpp](experiments/plugin_timer.cpp) ran all builds of a case at once on one core, in CPU
time. Two copies of one build differed by up to 2%. The figures are the change in a whole step's time, with g++ 12 on an EPYC, from one trial each.

| AVX-512 / AVX2 | `spheres` | in double | `cortex` | `clustering` |
| --- | --- | --- | --- | --- |
| 1. No pragma | +1% / +1% | +1% / +1% | +4% / +3% | -2% / -3% |
| 2. Nor `-fno-trapping-math` | 0% / +30% | +2% / +23% | +4% / +19% | -1% / +22% |
| **3. As 2, with no arithmetic under a condition** | 0% / 0% | -2% / 0% | 0% / 0% | -1% / -1% |

**1.** The pragma was not needed. An earlier change had split the work into three loops, and the term's loop writes only local arrays, which the
compiler knows that nothing else can reach. It vectorised the same loops as before.

**2.** If arithmetic may trap, g++ does not compute it in lanes whose condition is false. AVX-512 has masks for that, and AVX2 has none.

**3.** The shipped terms compute first and choose afterwards, but g++ moved the arithmetic into the branches. The functions that hold a term's loop now
turn off the three passes that do so, which promises nothing. The rounding to quanta masks bits instead of branching. Three more places showed later:

| | Lost | Now |
| --- | --- | --- |
| `--simd scalar`, whose function still had those passes | 7-14% | It has the same attribute |
| A term that calls `halo::unit`, with AVX2 | 39% | `unit` divides before it chooses |
| `nearest`, in which a comparison became a branch | 19-26% | It tests for a tie with `std::islessgreater` |

## The result

Against `1c83617`, as the median of three trials:

| | `spheres` | in double | `cortex` | `tumour` | `clustering` | `epidemic` | `jumpers` | `network` | `oxygen_ball` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| AVX-512 | -0.2% | +0.3% | -1.1% | -0.2% | +1.6% | -0.7% | +0.4% | +0.4% | +0.3% |
| AVX2 | -0.6% | +0.6% | +0.5% | -0.4% | -0.3% | -1.3% | -1.2% | +0.1% | -1.0% |
| Scalar | -0.4% | | -0.7% | | -0.1% | | | | |
| clang++ 14, AVX-512 | +0.4% | | +0.2% | +1.0% | 0.0% | +0.7% | +0.3% | -0.5% | |

The timer cannot run `monolayer` and `spheroid`. Three pairs of `halo run` on one core took 0.15-0.17 s of user time before and after for the first, and
0.37-0.51 s before and 0.36-0.50 s after for the second. No digest changed.

**What is lost.** A term that returns early, and computes after that, is no longer vectorised with AVX2. A step of such a model took 11% longer.
[api.md](../docs/api.md) says how to write it otherwise.

**Test.** `test_a_term_may_have_a_local_array`.

## What remains

- `-fopenmp-simd` is gone too. No header used it, and it let a model's own `omp simd` reorder a sum.
- `-fno-math-errno` stays, since `sqrt` is not vectorised without it. It changes no value, and a rule must not read `errno`, which belongs to a thread.
  The [plain build](plain-build.md) sets `errno`.
- The layers `grid`, `solver`, `step` and `exchange` keep `-fno-trapping-math`, and the solver keeps `HALO_INDEPENDENT`. None of a model's code is compiled into
  them, their object code has no `trunc` instruction, and the reference that they are compared with has neither the flag nor the pragma.

Since [W1](bugs/w1-no-vectoriser.md) nothing is vectorised by a compiler, and no layer has `-fno-trapping-math`.
