"""Code that a compiler has got wrong: it gives the right bits with every compiler, or it is refused."""

import csv
import math

import pytest

from harness import Scenario, halo, run

COMPILERS = ["g++", "clang++"]
INSTRUCTIONS = ["scalar", "avx2", "avx512"]

TABLES = """
#include <halo/halo.hpp>
struct Cell {
  int type = 0;
  double read = 0, written = 0;
  HALO_VISIBLE(type)
  HALO_PRIVATE(read, written)
};
struct Tables {
  halo::PairSum read, written;
  void setup(halo::World& world) {
    world.size = {5, 5, 5};
    read = world.pair_sum({.largest_term = 1});
    world.add_term(read, [](const halo::Pair<Cell>& pair) {
      const double by_type[] = {pair.distance, 1 - pair.distance};
      return by_type[pair.other.type];
    });
    written = world.pair_sum({.largest_term = 1});
    world.add_term(written, [](const halo::Pair<Cell>& pair) {
      double by_type[2];
      by_type[pair.other.type] = pair.distance;
      by_type[1 - pair.other.type] = 0;
      return by_type[0] - by_type[1];
    });
  }
  void populate(halo::Plot& plot) const {
    for (int i = 0; i < 200; ++i) plot.add(Cell{.type = i % 2}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    self->read = self.sum(read).number;
    self->written = self.sum(written).number;
  }
};
HALO_MODEL(Tables, Cell)
"""

# The inputs are fields, so that no compiler knows their values.
ONE_AGENT = """
#include <halo/halo.hpp>
struct Cell {{
  double half = 0.5, zero = 0;
  int none = 0;
  std::array<double, {count}> results{{}};
  HALO_PRIVATE(half, zero, none, results)
}};
struct Zeros {{
  void setup(halo::World& world) {{ world.size = {{1, 1, 1}}; }}
  void populate(halo::Plot& plot) const {{ plot.add(Cell{{}}, {{}}); }}
  void step(halo::Self<Cell> self) const {{
    const volatile double minus_half = -self->half, minus_zero = -self->zero, zero = self->zero;
    const volatile double nan = zero / zero;
    [[maybe_unused]] const double a = minus_half, b = minus_zero, c = zero, d = nan;
    self->results = {{{expressions}}};
  }}
}};
HALO_MODEL(Zeros, Cell)
"""


def write_expressions(folder, expressions):
    """In the expressions, a is -0.5, b is -0, c is 0 and d is NaN."""
    source = folder / "zeros.cpp"
    source.write_text(ONE_AGENT.format(count=len(expressions), expressions=", ".join(expressions)))
    return source


def check_all_builds_agree(source, compiler, folder):
    """Every instruction set gives the reference's digest. Returns the folder of one of the runs."""
    scenario, env = Scenario(source, 1), {"HALO_CXX": compiler}
    expected = halo("reference", *scenario.arguments(), "--json", env=env).done["digest"]
    digests = {
        simd: run(scenario, folder / simd, "--simd", simd, env=env).done["digest"] for simd in INSTRUCTIONS
    }
    assert digests == dict.fromkeys(INSTRUCTIONS, expected)
    return folder / INSTRUCTIONS[0]


def check_values(expected, compiler, folder):
    finished = check_all_builds_agree(write_expressions(folder, expected), compiler, folder)
    halo("export", finished, "--format=csv", "--fields=results", "--out", folder / "cells.csv")
    with open(folder / "cells.csv") as file:
        (row,) = csv.DictReader(file)
    results = [float(text).hex() for name, text in row.items() if name.startswith("results")]
    assert dict(zip(expected, results, strict=True)) == {
        text: value.hex() for text, value in expected.items()
    }


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_term_may_have_a_local_array(compiler, tmp_path):
    source = tmp_path / "tables.cpp"
    source.write_text(TABLES)
    check_all_builds_agree(source, compiler, tmp_path)


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_zero_has_the_sign_that_ieee_754_gives_it(compiler, tmp_path):
    expected = {
        "static_cast<double>(static_cast<int>(a))": 0.0,  # g++ made it trunc(a)
        "static_cast<double>(static_cast<long>(a))": 0.0,
        "0.0 - c": 0.0,
        "-self->none + 0.0": 0.0,
        "std::max(0.0, std::max(b, 0.0))": 0.0,  # clang++ dropped the outer call
        "std::min(0.0, std::min(b, 0.0))": 0.0,
        "std::trunc(a)": -0.0,
        "std::ceil(a)": -0.0,
        "std::round(a / 2)": -0.0,
        "b + 0.0": 0.0,
        "a * 0.0": -0.0,
    }
    check_values(expected, compiler, tmp_path)


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("expression", ["0.0 - self->none", "halo::Vec3{}.x - std::fabs(c)"])
def test_zero_minus_zero_is_zero_or_refused(compiler, expression, tmp_path):
    """g++ 12 makes these negations, at every level of optimisation."""
    source = write_expressions(tmp_path, [expression])
    described = halo("describe", source, env={"HALO_CXX": compiler}, code=None)
    if described.code == 0:
        check_values({expression: 0.0}, compiler, tmp_path)
    else:
        assert "Zeros::step" in described.errors
        assert "instead of 0.0 - n, use -n" in described.errors


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_table_of_floats_has_its_values(compiler, tmp_path):
    """With -frounding-math, which would mend the subtraction, g++ 12 fills it with nonsense."""
    table = "[](int i) { static float table[] = {0.1, 0.3}; return double{table[i]}; }(self->none)"
    check_values({table: float.fromhex("0x1.99999ap-4")}, compiler, tmp_path)


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("real", ["double", "float"])
def test_functions_that_see_what_the_compiler_may_choose_are_refused(compiler, real, tmp_path):
    """That is which of two zeros is the greater, and the sign of a NaN."""
    x, y = f"static_cast<{real}>(b)", f"static_cast<{real}>(d)"
    expressions = [f"std::{name}({x}, {y})" for name in ("fmax", "fmin", "copysign")]
    source = write_expressions(tmp_path, [*expressions, f"1.0 * std::signbit({y})"])
    errors = halo("describe", source, env={"HALO_CXX": compiler}, code=2).errors
    for name in ("fmax", "fmin", "copysign", "signbit"):
        assert f"instead of {name}, use halo::{name}" in errors


@pytest.mark.parametrize("compiler", COMPILERS)
def test_their_names_from_c_are_refused_too(compiler, tmp_path):
    source = write_expressions(tmp_path, ["std::fmax(-0.0, 0.0)", "fminf(b, c)", "copysign(1.0, d)"])
    errors = halo("describe", source, env={"HALO_CXX": compiler}, code=2).errors
    for name in ("fmax", "fmin", "copysign"):
        assert f"instead of {name}, use halo::{name}" in errors


def test_the_processors_rounding_mode_and_flags_are_refused(tmp_path):
    source = write_expressions(tmp_path, ["1.0 * fesetround(FE_UPWARD)", "1.0 * fetestexcept(FE_INEXACT)"])
    source.write_text("#include <cfenv>" + source.read_text())
    errors = halo("describe", source, code=2).errors
    assert "instead of fesetround, use" in errors
    assert "instead of fetestexcept, use" in errors


@pytest.mark.parametrize("compiler", COMPILERS)
def test_their_replacements_leave_the_compiler_no_choice(compiler, tmp_path):
    expected = {
        **dict.fromkeys(["halo::fmax(b, c)", "halo::fmax(c, b)", "halo::fmax(-0.0, 0.0)"], 0.0),
        **dict.fromkeys(["halo::fmin(b, c)", "halo::fmin(c, b)", "halo::fmin(0.0F, -0.0F)"], -0.0),
        **dict.fromkeys(
            ["halo::fmax(a, d)", "halo::fmax(d, a)", "halo::fmin(d, a)", "halo::fmin(a, 0)"], -0.5
        ),
        "halo::fmax(d, d)": math.nan,
        **dict.fromkeys(["halo::copysign(a, d)", "halo::copysign(a, -d)", "halo::copysign(a, c)"], 0.5),
        "halo::copysign(2, b)": -2.0,
        **dict.fromkeys(["1.0 * halo::signbit(d)", "1.0 * halo::signbit(-d)", "1.0 * halo::signbit(c)"], 0.0),
        "1.0 * halo::signbit(b)": 1.0,
    }
    check_values(expected, compiler, tmp_path)
