# A compiler that skips a rounding

g++ 12.2, at `-O2` and `-O3`, gets this wrong:

    kept = {float(in.x), float(in.y)};
    out = {2 * double(kept.x), 2 * double(kept.y)};

Its SLP vectoriser converts both numbers at once, down and then up again. That is still right. A later pass (`fre5`, in the dumps) takes
the two conversions of vectors for none, and doubles the *unrounded* inputs. Whether numbers are packed depends on the instructions
and on what was inlined, so any model with `widen(narrow(v))` could break the first promise, even within one run on unlike machines.
We did not find the bug in GCC's tracker, and have tried no other version of g++.

## How we knew

It showed twice. `spheroid` gave the reference's bits with `--simd scalar`, and others with AVX2 or AVX-512. The first guess was the
vectorised comparison of ids in the spring's term. But the reference built by clang++ agreed with the AVX runs, so the plain code was the wrong one.

The pinned digests were the same with the fix, and **we wrongly concluded that no earlier model had been hit.** `cortex` had.
At `02fc94b`, `halo run cortex --steps 280 --set scale=0.3 --seed 3` gave `26db0cdd` with g++, and `2b5b5023` with clang++. They part in
step 224, in `start_neurite`, which narrows a heading and then grows along it. The reference could not tell, since it runs the same
plug-in. The comparison with clang++ could have, but was too small: 26 runs at scales of 0.005 to 0.05, of 280 or 400 steps, have the same
digest with and without the bug. Later, a constant became a parameter, and that alone hid the bug again.

## Where it strikes

Round trips of so many numbers, at `-O3`:

| Code compiled for | 2 or 3 | 4 | 8 |
| --- | --- | --- | --- |
| Any x86-64 | wrong | right | right |
| AVX2 | wrong | wrong | right |
| AVX-512 | wrong | wrong | wrong |

It takes a vector of doubles and one of floats with as many lanes. The loop vectoriser packs two vectors of doubles into one of floats
instead, and kept every conversion: in plain loops, in groups of 2 to 16, and with `omp simd` and `simdlen` 2 to 16. So did
`__builtin_convertvector` with 2, 4 and 8 lanes.

## What we tried

| Tried | Result |
| --- | --- |
| `-frounding-math`, `-ftrapping-math`, `-fsignaling-nans`, `-ffloat-store`, `-mno-mmx`, `-fvect-cost-model=very-cheap` | Still wrong |
| `-fno-tree-forwprop`, `-fno-tree-fre`, both, `-fdisable-tree-fre5` | Still wrong: other passes fold the pair too |
| A barrier in `narrow` | Not built: it would leave users' own casts exposed |
| `-fno-tree-vectorize` | Right, but more than is needed: pair terms rely on the loop vectoriser |
| **`-fno-tree-slp-vectorize`** | Right at every width, also in functions with a `target` or `optimize` attribute |

The flag is in `HALO_FLOAT_FLAGS`, and so reaches the engine, the solver, the reference, all that links `halo::api`, and every
compiler that `halo run` calls. At first only models had it.

## What it costs

Seconds of user time on one thread, as the median and range of five runs in turn, on a busy machine with AVX-512:

| | `clustering`, 300 steps | `spheres`, side 60, 100 steps | `cortex`, scale 0.1, 400 steps |
| --- | --- | --- | --- |
| With the vectoriser | 2.04 (2.03-2.06) | 2.05 (1.75-2.19) | 0.83 (0.78-0.85) |
| Without it in the model | 2.48 (2.42-2.51) | 2.08 (1.88-2.18) | 0.80 (0.79-0.81) |
| Without it anywhere | 2.42 (2.40-2.46) | 2.02 (2.00-2.14) | 0.82 (0.75-0.91) |

`clustering` did not miss any vector arithmetic. To pass its position to a grid by value, the rule now stored three numbers one by one and
copied two of them with one load, which must wait until the stores have reached the cache. The position now goes by reference:

| | `clustering` | `spheres` | `cortex`, 600 steps |
| --- | --- | --- | --- |
| With the vectoriser | 2.05 (2.03-2.08) | 2.08 (2.02-2.21) | 1.93 (1.92-1.97) |
| Without it anywhere, by reference | 2.11 (2.08-2.16) | 2.11 (1.99-2.15) | 1.93 (1.88-2.00) |

## Plug-ins that are built by hand

No macro tells whether the vectoriser is on. So each plug-in makes round trips of 2, 4 and 8 numbers when it is loaded, with each set of
instructions that the node has, and is refused if one goes wrong (`detail/probes.hpp`). The first such probe used `std::array`, and passed
a plug-in built with `-O2 -fno-inline` that did skip roundings. A unit test runs the same probe with the engine's flags.
The probe sees the flags of the file with `HALO_MODEL`, and not those of other files or of a function that turns the vectoriser on for itself.

Since then, the reference runs [a plain build](plain-build.md) of the rules, which shows this bug with the probe off.

## Digests

With the flag, g++ (scalar, AVX2 and AVX-512) and clang++ gave one digest for each of these, with seed 5:

| Model | Settings | Steps | Digest |
| --- | --- | ---: | --- |
| `cortex` | `scale=0.3` | 1,000 | `5f8d538e` |
| `clustering` | | 2,000 | `0286c3e3` |
| `epidemic` | | 2,000 | `14a144cf` |
| `jumpers` | `side=36` | 1,000 | `324e3c74` |
| `monolayer` | `minutes=0.5` | 9,992 | `a0ee86b1` |
| `network` | `neurons=200` | 1,000 | `ac136779` |
| `spheres` | `side=36`; and with `precision=double` | 1,000 | `34ed711d`; `9b33e938` |
| `spheroid` | `minutes=0.5 side=400 first_radius=100 therapy_radius=0 immune_cells=300` | 1,500 | `f96a8b28` |
| `tumour` | `side=36 grow_steps=400` | 600 | `66f04243` |

No digest that a test pins was wrong, and the run of 280 steps is now pinned too. The recorded digests of the main job were wrong:
[earlier-performance.md](earlier-performance.md#against-the-baseline) has the right ones. `02fc94b` gives the same for seed 7101 once its plug-in
has the flag, and so does a plug-in built by clang++. That of `cortex` on 64 machines, `e5b9b52a`, came from such a build too.
It is too large to make again on one machine, so we withdrew it.
