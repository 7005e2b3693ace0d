# W1: no compiler vectorises anything

The review of 1c83617 found the first cases.

## How it showed

With no fault, and with exit code 0:

| Plain C++ | Gave |
| --- | --- |
| A loop that keeps the last positive value, clamped | A wrong value in half of all cells |
| Turning points by an angle | Products fused with sums on AVX-512, despite `-ffp-contract=off` |
| `uint32_t(-3.0)`, which C++ leaves undefined | Another value on AVX-512, so that the nodes of one run could disagree |
| `0.0 - n` | -0, and later a refusal of a sound model |
| `lgamma_r`, or `std::tanh` of a complex number | Other bits on a processor without FMA |

## The cause

The first two are mistakes of g++ 12's loop vectoriser, after that of [its other one](../skipped-rounding.md). The third came from compiling each rule for three
instruction sets. The fourth is [a mistake of the front end](../signed-zeros.md). The last got past a list of refused names.

## The fix

- **Nothing is vectorised,** neither a model nor the engine. The engine keeps the kernels that it writes with explicit vectors, and loses `-fno-trapping-math` and its pragmas for loops.
- **A model is compiled for one instruction set,** the first x86-64. So all nodes run the same instructions, also where the source is undefined. `--simd` now concerns only the engine, and plug-ins of earlier versions.
- **Both builds lose the source's pragmas and attributes for the optimiser,** and get halo's flags last, under CMake too. They could turn a vectoriser on again. Both get `-fwrapv` and `-fno-strict-aliasing`.
- **A plug-in that was built by hand with g++'s loop vectoriser is refused.** Its probe calls a function whose vector variants give another value than it does.
- **Whatever libm defines is refused,** but for a list of the exact functions. Under CMake each file is checked, without the optimiser.
- **`0.0 - n` is kept.** g++'s dump says in which statements it is lost, and at each sign in those the preprocessed text becomes `0.0 - halo_unfolded{} - n`, which passes the zero through a function.
  The dump is then read again, and a model that still loses a subtraction is refused. Only the few models that need it are compiled twice.

That removed the vector variants of `halo::exp`, the pair terms' three loops and their attributes, and an internal option of clang++ 14.

## The tests

`test_compilers.py`: `test_loops_are_computed_as_written`, which has a second, untransformable way of computing each loop; `test_zero_minus_zero_is_zero`; `test_whatever_libm_does_not_compute_exactly_is_refused`.
`test_plain_build.py` has the routes through CMake, and `test_user_models.py` the plug-in built by hand.

## What it costs

CPU seconds of `halo run` on one thread with AVX-512, from one trial each on a busy machine. No digest changed.

| | Before | After |
| --- | ---: | ---: |
| `spheres`, side 36, 200 steps | 0.81 | 1.04 |
| `cortex`, scale 0.1, 500 steps | 0.94 | 1.46 |
| `clustering`, 200 steps | 1.10 | 1.87 |
| `spheroid`, 300 steps | 1.28 | 1.61 |
| `oxygen_ball`, 50 steps | 0.21 | 0.24 |
| `epidemic`, 500 steps | 0.20 | 0.18 |

The figures in `docs/` and `bench/` are from before. A CMake project's `-march` no longer reaches a model, and its build takes longer.

## The attack

An independent attack got no wrong answer. It found forms of `0.0 - n` that were still refused, since we had looked for the one operator, whose place g++ often does not give.
Now the whole statement is rewritten. `__builtin_cpu_supports` and `target_clones` were accepted, and are now refused.

`__builtin_copysign`, `_signbit`, `_fmax` and `_fmin` passed, since compilers expand them even without optimisation, and leave no symbol. In the text that is
compiled for the check, each now gives way to a function that has one (`test_their_builtins_are_refused_too`). That costs one more copy of the text. An attack on this found `std::strong_order`, which gave
other bits with each compiler, and suffixes such as `f64`. Those are refused too.

## What remains

A statement with both `0.0 - n` and a sign that only looks binary, as in `(Real)-x`, is still refused, with what to write. `std::bit_cast` can read a NaN's sign.
A plug-in of an earlier version still loads, and goes on with its own bits, right or wrong. Two draws in one expression still differ between g++ and clang++, since C++ leaves their order open. Each run agrees with its reference.
