# Pair terms on lanes, and their reach

**This attempt is not in the engine:** see [rules-on-lanes.md](rules-on-lanes.md) for what is. Its code is [a patch](experiments/terms_on_lanes_and_subpopulations.patch), and [a second reader found wrong answers](#what-a-second-reader-found) in it.
The reach has since become an extent for each agent, since a stepper that keeps pairs cannot tell when a function of both agents has changed.

## The problem

Since [no compiler vectorises a model](bugs/w1-no-vectoriser.md), a pair term is computed for one pair at a time, with a root, a division and several branches. That was 8% of a step
of `cortex`, 24% of `spheres` and 38% of `clustering`. And a term's range must allow for the largest agents: of 1.54 pairs that `cortex` lists for an agent, 0.11 push at all.

## How a term comes to run on lanes

| Option | |
| --- | --- |
| Stock terms in the engine | A trial with one for `cortex` gained 1.03 to 1.16. It serves only the forces that we thought of |
| Take any term with a `const auto&` for generic | The cell library's users already write plain forces so, with `if` and `?:`. A failure inside a generic lambda cannot be caught, so their models would stop compiling |
| **`add_generic_term`, and `cell::is_generic` for the library's forces** | Chosen. Plain terms are as they were |

**One meaning.** An operation on lanes brings its operands to the type that C++ would, so `0.1 * x` is a double in both forms. Nothing converts lanes to a `bool` or a number,
so a branch or `std::min` does not compile. `&&` cannot stop early on lanes, so integers cannot be divided: `n != 0 && k / n > 1` would trap. If a batch throws, its pairs are
taken again singly, as plain numbers. The plain build has no lanes at all, so the reference checks them.

**Fields.** `HALO_VISIBLE` also declares a mirror with the same names, whose numbers are lanes. All of it is gathered, and the compiler drops what is not read. We did not trust it to drop a loop over a long array, so
arrays are read when they are indexed.

**Four lanes of SSE2.** The trial with a stock term gained 1.02 to 1.08 with 4 lanes, 1.03 to 1.10 with 8, and 1.03 to 1.16 with 16. That is too little to give up one instruction set for
all nodes, or to compile each term three times. No model names the width or the type, so rules on lanes can widen them later. Only `detail/lanes.hpp` has instructions, and
`detail/gather.hpp` and `terms.hpp` list four places. Conversions between `float` and `double` are intrinsics, since g++ 12 [has dropped a rounding](skipped-rounding.md) between its own conversions of vectors.
The last pairs of a batch go singly, so the engine's columns need no padding.

## How a term says how far it reaches

| Option | |
| --- | --- |
| A promise that the term is 0 beyond a distance | A false promise would be a wrong answer, and `count` would still need every pair |
| A radius for each agent, and the reach is their sum | It would let a search be sorted by size, but changes the rounding of `(a + b) / 2 + gap`, and cannot say "only if they are of one type" |
| **`within(reach, term)`, with a function of both agents' visible fields** | Chosen. It is a definition: the reference too leaves such pairs out, also from `count`. It does not see the offset, so a stepper that keeps pairs may keep their reach |

`within` is hidden from argument-dependent lookup, since models have functions of that name for vectors and neighbours.

The plug-in lists the pairs in reach with no branch, and the engine evaluates and adds only those. A reach that is NaN lets the pair through, so the term can report it.

## What each gains

Processor seconds of `halo run` on one thread, seed 811, with no saves, on a busy machine with AVX-512. The variants of a trial shared one core at the same time, and gave one digest.
All have [the mended padding](padding-alone.md). We have no figures from a quiet machine.

| `cortex`, scale 0.2, 1,000 steps | Four trials | Times as fast |
| --- | --- | --- |
| A plain term | 12.32, 10.74, 11.95, 10.89 | |
| Lanes alone | 11.54, 9.98, 11.08, 10.13 | 1.07, 1.08, 1.08, 1.08 |
| The reach alone, with a plain term | 11.30, 9.32, 10.41, 9.46 | 1.09, 1.15, 1.15, 1.15 |
| **Both** | 10.85, 9.36, 10.31, 9.38 | **1.14, 1.15, 1.16, 1.16** |

| | Plain | Now | Times as fast |
| --- | --- | --- | --- |
| `spheres`, side 48, 200 steps | 3.15, 4.04, 3.83 | 2.78, 3.74, 3.57 | 1.13, 1.08, 1.07 |
| The same in double | 2.56, 2.04, 2.12 | 2.52, 1.99, 2.08 | 1.02, 1.03, 1.02 |
| `clustering`, 400 steps | 3.56, 3.10, 3.41 | 2.72, 2.42, 2.68 | 1.31, 1.28, 1.27 |
| `spheroid`, 400 steps, whose source did not change | 1.95, 1.81, 2.08 | 1.30, 1.17, 1.36 | 1.50, 1.55, 1.53 |
| `network`, 400 steps, likewise, and with a reach | 2.72, 2.78, 2.73 | 2.29, 2.38, 2.29 | 1.19, 1.17, 1.19 |

Compiling `cortex` takes 6% longer, and `epidemic`, which has no term, as long as before.

**Wrong guess.** We expected lanes and the reach to add up. In `cortex` the reach does nearly all, and needs no generic code: lanes then add about 1%. They pay where most pairs act.

## What remains

- Pairs beyond the reach are still searched for and measured.
- `halo::exp`, `unit` and `at_most` have no form for lanes, and integers are computed lane by lane.

**Tests.** `Lanes.ComputeAsPlainNumbersDo` tries each operation on edge values. `test_generic_terms.py` compares generic terms with plain twins, and reaches with loops. Random models from seed 50 on have both.

## What a second reader found

We had claimed that a generic term means the same on lanes, or does not compile. That is false. The first three give a digest that is not the reference's, with exit code 0.

| A term with | On lanes | Cure |
| --- | --- | --- |
| `auto v = p.self.w; v[0] += p.other.w[0]; return v[0];` | The write goes to a temporary | `operator[]` of gather.hpp returns `const auto`, so that it does not compile. Tried |
| `std::numeric_limits<decltype(p.distance)>::max()` | Is 0 | Specialise it for `Lanes<T>`. Tried |
| `if constexpr (std::is_floating_point_v<decltype(p.distance)>)` | Takes the other branch | No type can prevent it. Compute some lanes again as plain pairs, and fail on a difference. Not tried |
| `!table.empty() && p.distance < table[0]` | Crashes, since `&&` evaluates both sides | Delete the overloads with a plain left side. Not tried |
| `dot(p.offset, up)`, for a plain vector `up` | Does not compile | Add the mixed forms |

The reach and subpopulations held, on 1 to 3 nodes with both compilers, and so did six models of ae355da. The reach gives `cortex` nearly all of the gain, and needs no lanes.
So it can go in by itself, and lanes only with the second computation.

**On a quiet machine,** the patch with the padding against ae355da, in turn, with equal digests: one core at scale 0.25 took 13.0, 13.6 and 12.9 s against 17.7, 17.3 and 17.4 (1.34 times as fast, with one save against two).
The main job on 32 nodes took 146, 141 and 143 s against 149, 148 and 153, which is only 1.04 times.
