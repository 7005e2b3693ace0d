"""Finds expressions whose bits depend on the compiler or its flags, at zeros, infinities and NaNs.

    signed_zeros.py 'g++ -O3 -mavx2' 'clang++ -O3' ...

Each expression of two operations is compiled in a loop, and compared with the same operations done one at a
time through volatile variables. All NaNs count as one.
"""

import itertools
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CONSTANTS = ["0.0", "-0.0", "1.0", "-1.0"]
FUNCTIONS = ["abs", "sqrt", "floor", "ceil", "trunc", "round", "rint", "nearbyint"]
UNARY = ["-(#)", "(double)(float)#", "double(# > 0)", "# * #", "# - #", "# + #"]
UNARY += [f"std::{name}(#)" for name in FUNCTIONS]
UNARY += [f"(# {test} 0 ? # : -(#))" for test in (">", ">=", "<", "<=", "==")]
UNARY += [f"(# {test} 0 ? # : 0.0)" for test in (">", ">=", "<", "<=", "==", "!=")]
UNARY += [f"(# {sign} {other})" for sign in "+-*/" for other in [*CONSTANTS, "y"]]
UNARY += [f"({other} {sign} #)" for sign in "-/" for other in [*CONSTANTS, "y"]]
UNARY += [f"std::{name}<double>({pair})" for name in ("min", "max") for pair in ("#, 0.0", "0.0, #", "#, y")]
INNER = [*UNARY, "(double)(int)z", "(double)(long)z", "(double)(unsigned)std::abs(z)", "(double)n"]

PROGRAM = """
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstring>
constexpr double values[] = {0.0, -0.0, 0.5, -0.5, 1, -1, 0.1, -2.5, 5e-324, INFINITY, -INFINITY, NAN};
double xs[144], ys[144], zs[144], out[144];
int ns[144];
#define CASE(k, fused) void f##k() { for (int i = 0; i < 144; ++i) { \\
  const double x = xs[i], y = ys[i], z = zs[i]; const int n = ns[i]; out[i] = fused; } }
CASES
int main() {
  for (int i = 0; i < 144; ++i) {
    xs[i] = values[i % 12], ys[i] = values[i / 12], zs[i] = values[i % 9], ns[i] = i % 3 - 1;
  }
  for (void (*volatile f)() : {NAMES}) {
    f();
    for (double value : out) std::printf("%a ", value != value ? NAN : value);
    std::puts("");
  }
}
"""
PAIRS = list(itertools.product(UNARY, INNER))


def results(command, spell):
    cases = [
        f"CASE({k}, ({spell(outer, inner.replace('#', 'x'))}))" for k, (outer, inner) in enumerate(PAIRS)
    ]
    names = ", ".join(f"f{k}" for k in range(len(PAIRS)))
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "a.cpp").write_text(PROGRAM.replace("CASES", "\n".join(cases)).replace("NAMES", names))
        script = f"{command} -std=c++20 -w -ffp-contract=off a.cpp && ./a.out"
        return subprocess.check_output(script, shell=True, cwd=folder, text=True).splitlines()


def fused(outer, inner):
    return outer.replace("#", f"({inner})")


def apart(outer, inner):
    return f"{{ volatile double v = {inner}; {outer.replace('#', '(double)v')}; }}"


with ThreadPoolExecutor(6) as pool:
    expected = pool.submit(results, "clang++ -O0", apart)
    for command, got in pool.map(lambda command: (command, results(command, fused)), sys.argv[1:]):
        wrong = [pair for pair, a, b in zip(PAIRS, got, expected.result(), strict=True) if a != b]
        print(f"{command}: {len(wrong)} of {len(PAIRS)} differ")
        for outer, inner in wrong:
            print("   ", fused(outer, inner.replace("#", "x")))
