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
