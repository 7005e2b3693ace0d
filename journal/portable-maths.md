# `exp` and `sin` that agree on every machine

**The problem.** A cluster's machines need not have the same processor, and a lost node's region is recomputed
on another. The four operations and `sqrt` are exactly specified. Nothing else in `<cmath>` is, and glibc picks
its code by the processor when a program starts.

**The trial** is [experiments/portable_maths.cpp](experiments/portable_maths.cpp): ten million arguments from -10
to 10, one binary, glibc 2.36, run as it is and with fused multiply-add and AVX2 hidden from the C library. Three
runs of each, in processor time, on a very busy machine.

| | The same bits both ways | ns a call |
| --- | --- | ---: |
| glibc's `exp` | No | 7.3-9.1 |
| glibc's `sin` | No | 13.0-13.9 |
| SLEEF's portable `exp` | Yes | 15.4-16.8 |
| SLEEF's portable `sin` | Yes | 27.7-28.8 |

**The choice.** [`halo/math.hpp`](../include/halo/math.hpp) wraps SLEEF's portable variants, at about twice the
cost of a call. A model that calls the C library's is refused ([model-plugins.md](model-plugins.md)). Engine and
models are compiled with `-ffp-contract=off`, so that no compiler fuses what another leaves apart.

**Not tried.** Hiding those instructions from glibc on every node would make one version of it agree with itself,
but a result should also outlast an upgrade. SLEEF could change too, which is why
`tests/unit/api/math_test.cpp` pins its bits.

## Vectors, later

**The problem.** A call in a pair term kept the whole loop scalar. A term with two `exp` took 2,140 ns an agent with 50
neighbours, against 280 for a trivial one. The bits could not change.

SLEEF has each function for 2, 4 and 8 lanes without fused multiply-add. We found them equal to the scalar ones, with awkward
arguments in the other lanes too, and `math_test.cpp` keeps checking that. Nanoseconds for a value, best of nine, on a loaded Xeon:

| | Scalar | One value in 2 lanes | 2 lanes | 4 lanes | 8 lanes |
| --- | ---: | ---: | ---: | ---: | ---: |
| `exp` | 14.1 | 8.2 | 4.1 | 2.1 | 1.3 |
| `log` | 19.4 | 19.7 | 9.8 | 5.2 | 2.2 |
| `sin` | 23.8 | 16.0 | 8.1 | 3.9 | 2.4 |
| `tanh` | 46.1 | 37.3 | 18.8 | 9.4 | 6.2 |
| `pow` | 87.2 | 62.8 | 31.3 | 16.2 | 8.6 |
| `erf` | 35.7 | 82.3 | 41.4 | 21.1 | 12.3 |

So a single value now goes through the function of two lanes, for the 14 functions where that is faster. The variants for SSE4 gain
another tenth, but would need a test of the processor in each call.

| Way to vectorise | |
| --- | --- |
| Our own inline functions | The best code, for every compiler, and no library. But the same bits need SLEEF's very coefficients and steps, which would be a copy of it |
| Run a term once to collect the arguments, and again with the results | Not built. The term runs twice and unvectorised, and sees nonsense the first time |
| clang's `-fveclib` | It knows only libm's names, and would fold constants with libm |
| **g++'s `simd` attribute, with [variants](../include/halo/detail/sleef.hpp) that jump to SLEEF** | Chosen |

The term with two `exp`, in turn with 02fc94b: 2166, 2143, 2124 ns before and 532, 529, 527 after; with AVX2, 2181, 2178, 2176
and 708, 710, 710. Two `exp` in a plain loop: 2358, 2369, 2295 and 1796, 1793, 1782.

**What it misses.** clang++ stays scalar: 1,645 ns. g++ 12 does not vectorise a call under a condition: 1,410 ns. It even made such
calls by itself, moving `exp` into the branch of `distance > 0 ? force / distance : 0`, which is how the shipped models guard a division.
Forbidding that for pair terms took such a term from 1,563 ns to 542, and `spheres` did not change. Every plug-in from g++ now links
SLEEF, used or not, as `halo` itself does.
