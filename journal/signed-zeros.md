# The signs of zeros and NaNs

*The figures were recorded in 3a68d03 and 06459b5, and none is of later code.*

## The problem

The digest tells 0 from -0, and so do a division and `atan2`. An independent test found two ways to get the wrong one: `double(int(-0.5))`
([no-promises.md](no-promises.md)), and `std::fmax(-0.0, 0.0)`, for which C allows either. To find their relatives,
[signed_zeros.py](experiments/signed_zeros.py) compiles 3,965 expressions of two operations on doubles, and compares them with the same operations done one at a time.

| With `-O3 -mavx2` | Differ | Which |
| --- | ---: | --- |
| g++ 12, `-fno-trapping-math`, as before | 87 | Those of the next row, and `double(int(x))` inside others |
| g++ 12; also at `-O0` | 5 | `0.0 - double(n)` becomes `-double(n)` |
| g++ 12, `-frounding-math` | 0 | |
| clang++ 14 | 4 | `max(0.0, max(x, 0.0))` becomes `max(x, 0.0)`, and the like |
| clang++ 14, `-frounding-math` | 0 | |
| clang++ 14, without its pass InstCombine | 0 | |

So there were two more bugs, one in each compiler.

## g++: zero minus an integer

`-frounding-math` looked like the cure, and we spent most of the time on its cost. Changes in a step's time, measured as in [no-promises.md](no-promises.md):

| Tried | Result |
| --- | --- |
| The flag | `spheres` +7 to +9%, `clustering` +20 to +29%: `sqrt` now depends on the rounding mode, and is not vectorised |
| With `sqrt` declared `const`; or with `-fmath-errno` and `sqrt(abs(x))` | Still not vectorised |
| `#pragma GCC optimize("rounding-math")` as the first line instead | Right, but little is inlined: +83 to +517% |
| The flag, and `sqrt` as a function with vector variants, like `halo::exp` | `cortex` +2 to +5%, `network` +4 to +6% |
| The same, but inline in `length` | At most 3.5%, and we had chosen it |

Then we tried the flag on `float table[] = {0.001914, 0.1}`. **With it, g++ 12.2 fills that table with -8.0e15 and 0.87**, with no warning. No expression of
the search has a table, so it had passed. The flag is therefore unfit for any build that runs, also the plain one, and a test now guards against it.

The wrong simplification is made in the front end, on a zero that is a constant there. So halo refuses such a model, and names the function.
It has g++ print the model's trees with `-frounding-math -fsyntax-only`. If they subtract from `0.0` anywhere, it prints them without the flag too,
and looks for a function that has lost a subtraction. A g++ without the bug will lose none. That takes 1.7 s of CPU beside the other compilations.

A plug-in built by CMake or by hand is not checked. There the -0 is the same on every node and in the reference, and only another compiler differs.

## clang++: the maximum of a maximum

| | `spheres` | `cortex` | `clustering` |
| --- | --- | --- | --- |
| `-frounding-math`, which ends all vectorising | +21 to +31% | +23% | +40 to +52% |
| **`-mllvm -instcombine-max-iterations=0`** | -1 to 0% | 0% | -1 to 0% |

The second is an internal option, and we have only version 14. So other versions get the first, and so does every plain build by clang++.

## Functions that leave a choice

`fmax` and `fmin` may give either zero. The sign of a NaN depends on which operand came first, and on whether the compiler or the processor divided 0 by 0.
The digest takes all NaNs as alike, but `copysign(1, nan)` and `signbit(nan)` turn that sign into a number. No flag settles these. Macros could replace
the four names, but only in code that follows our header. So they are refused as `std::exp` is, and `halo::` has one of each that leaves no choice.
Functions that set the rounding mode or read the processor's flags are refused too.

We cannot see `std::bit_cast` or `memcpy` of a NaN. [semantics.md](../docs/repeatable.md) forbids those.

Since [W1](bugs/w1-no-vectoriser.md), halo keeps a subtraction from zero instead of refusing it, also under CMake, and gives every clang++ `-frounding-math`.

**Tests.** `test_a_zero_has_the_sign_that_ieee_754_gives_it` and those that follow it in `test_compilers.py`.
