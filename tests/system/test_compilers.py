"""Code that a compiler has got wrong: it gives the right bits with every compiler, or it is refused."""

import csv
import math
import subprocess

import pytest

import small_model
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
def test_zero_minus_zero_is_zero(compiler, tmp_path):
    """g++ 12 makes these negations, at every level of optimisation."""
    expected = {
        "0.0 - self->none": 0.0,
        "halo::Vec3{}.x - std::fabs(c)": 0.0,
        "0 - std::abs(b) - self->none": 0.0,
        "0.0F - static_cast<unsigned>(self->none)": 0.0,
        "-static_cast<double>(self->none) + 0.0": 0.0,
        "[](auto zero, auto n) { return decltype(zero){} - n; }(c, self->none)": 0.0,
        "0.0 - (self->none + 2) * 3 - 1": -7.0,
        "[&] { const double q = 0.0 - std::fabs(c - b); return q; }()": 0.0,
        "[&] { double q = 1; q = 0.0 -\n static_cast<double>(self->none - 0); return q; }()": 0.0,
        "[](int n) { constexpr double rest = 0; return halo::fmin(rest - n, 1e+3); }(self->none)": 0.0,
        "0.0 - (self->none - 1 > 0)": 0.0,
        "0.0 - (self->none ? 1.0 : 0.0)": 0.0,
        '0.0 - (std::string_view("a-b").size() - 3)': 0.0,
        "-1e-3 * (double)-self->none + (0.0 - self->none)": 0.0,
        "-0.0 - self->none": -0.0,
        "[](int i) { static float t[] = {.1, .3}; return 0.0 - i + t[i]; }(self->none)": 0.10000000149011612,
    }
    check_values(expected, compiler, tmp_path)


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


@pytest.mark.parametrize("compiler", COMPILERS)
def test_their_builtins_are_refused_too(compiler, tmp_path):
    calls = ["__builtin_fmax(-0.0, 0.0)", "__builtin_fminf(b, c)", "__builtin_copysign(1.0, d)"]
    source = write_expressions(tmp_path, [*calls, "1.0 * __builtin_signbit(d)"])
    errors = halo("describe", source, env={"HALO_CXX": compiler}, code=2).errors
    for name in ("fmax", "fmin", "copysign", "signbit"):
        assert f"instead of {name}, use halo::{name}" in errors


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("order", ["strong_order", "weak_order"])
def test_orders_that_see_the_sign_of_a_nan_are_refused(compiler, order, tmp_path):
    source = write_expressions(tmp_path, [f"1.0 * (std::{order}(d, 0.0) < 0)"])
    source.write_text("#include <compare>" + source.read_text())
    assert (
        "use < or std::partial_order" in halo("describe", source, env={"HALO_CXX": compiler}, code=2).errors
    )


def test_the_builtins_for_other_types_are_refused(tmp_path):
    source = write_expressions(tmp_path, ["1.0 * __builtin_copysignf64(1, d)"])
    assert "use halo::copysign" in halo("describe", source, env={"HALO_CXX": "g++"}, code=2).errors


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


def test_zero_minus_zero_is_zero_in_a_line_that_is_too_long_for_columns(tmp_path):
    check_values({"0.0 - self->none" + 1000 * " * 1 * 1": 0.0}, "g++", tmp_path)


def test_a_subtraction_from_zero_that_cannot_be_kept_is_refused(tmp_path):
    """The sign after a cast to a type of one's own looks like a subtraction."""
    expression = "[](int n) { using Real = double; return (Real)-n * (0.0 - n); }(self->none)"
    source = write_expressions(tmp_path, [expression])
    errors = halo("describe", source, env={"HALO_CXX": "g++"}, code=2).errors
    assert "Zeros::step" in errors
    assert "instead of 0.0 - n, use -n" in errors


def test_asking_what_the_processor_has_is_refused(tmp_path):
    source = write_expressions(tmp_path, ['1.0 * !__builtin_cpu_supports("avx2")'])
    assert "instead of __builtin_cpu_supports" in halo("describe", source, code=2).errors


def test_whatever_libm_does_not_compute_exactly_is_refused(tmp_path):
    expressions = [
        "[](double x) { int sign = 0; return lgamma_r(x, &sign); }(a)",
        "std::tanh(std::complex<double>(a, a)).imag()",
        "std::asin(std::complex<float>(a, a)).real()",
        "1.0 * fegetmode(nullptr)",
    ]
    source = write_expressions(tmp_path, expressions)
    source.write_text("#include <cfenv>\n#include <complex>" + source.read_text())
    errors = halo("describe", source, code=2).errors
    for name in ("lgamma_r", "ctanh", "casinf", "fegetmode"):
        assert f"instead of {name}, use" in errors


def test_what_libm_computes_exactly_is_allowed(tmp_path):
    expected = {
        "std::fma(a, a, a)": -0.25,
        "std::remainder(a, 2.0)": -0.5,
        "std::nearbyint(a)": -0.0,
        "1.0 * std::lround(a)": -1.0,
        "std::ldexp(a, 3)": -4.0,
        "std::logb(a)": -1.0,
        "std::fdim(c, a)": 0.5,
        "std::nextafter(c, 1.0)": 5e-324,
        "1.0 * std::floor(static_cast<float>(a))": -1.0,
    }
    check_values(expected, "g++", tmp_path)


# Each loop is computed a second time in a way that no compiler can transform, and disagreements are counted.
LOOPS = """
#include <execution>
#include <halo/halo.hpp>
#include <numeric>
using Readings = std::array<float, 64>;
using Outline = std::array<double, 64>;
struct Cell {
  Readings readings{};
  Outline outline{};
  uint32_t patch = 0;
  HALO_VISIBLE(readings)
  HALO_PRIVATE(outline, patch)
};
inline bool loses_the_last_reading(const Readings& readings) {
  float latest = 0;
  for (const float reading : readings) {
    if (reading > 0) latest = std::clamp(reading, 0.25F, 1.0F);
  }
  for (size_t i = readings.size(); i-- > 0;) {
    if (readings[i] > 0) return latest != std::clamp(readings[i], 0.25F, 1.0F);
  }
  return latest != 0;
}
inline bool fuses_a_turn(Outline& outline, double c, double s) {
  const volatile double first = c * outline[0], second = s * outline[1];
  for (size_t i = 0; i < outline.size(); i += 2) {
    const double x = outline[i], y = outline[i + 1];
    outline[i] = c * x - s * y;
    outline[i + 1] = c * y + s * x;
  }
  return outline[0] != first - second;
}
[[gnu::noinline, gnu::optimize("O3", "tree-loop-vectorize")]] bool asks_to_lose_it(const Readings& readings) {
  float latest = 0;
  volatile float careful = 0;
  for (int i = 0; i < 64; ++i) {
    const float reading = readings.data()[i];
    if (reading > 0) latest = reading < 0.25F ? 0.25F : 1.0F < reading ? 1.0F : reading;
  }
  for (const float reading : readings) {
    if (reading > 0) careful = std::clamp(reading, 0.25F, 1.0F);
  }
  return latest != careful;
}
inline bool reorders_a_sum(const Outline& terms) {
  double by_omp = 0, by_clang = 0;
  volatile double careful = 0;
#pragma omp simd reduction(+ : by_omp)
  for (size_t i = 0; i < 64; ++i) by_omp += terms[i];
#pragma clang loop vectorize(enable)
  for (size_t i = 0; i < 64; ++i) by_clang += terms[i];
  for (const double term : terms) careful = careful + term;
  return by_omp != careful || by_clang != careful ||
         std::reduce(std::execution::unseq, terms.begin(), terms.end(), 0.0) != careful;
}
struct Loops {
  halo::PairSum disagreements;
  halo::Observable in_rule, in_term, asked, fused, reordered;
  void setup(halo::World& world) {
    world.size = {5, 5, 5};
    disagreements = world.pair_sum({});
    world.add_term(disagreements, [](const halo::Pair<Cell>& pair) {
      return loses_the_last_reading(pair.other.readings);
    });
    in_rule = world.count("in_rule"), in_term = world.count("in_term"), asked = world.count("asked");
    fused = world.count("fused"), reordered = world.count("reordered");
  }
  void populate(halo::Plot& plot) const {
    for (int n = 0; n < 200; ++n) {
      Cell cell;
      for (float& reading : cell.readings) reading = static_cast<float>(plot.uniform(-2, 2));
      for (double& value : cell.outline) value = plot.uniform(-1, 1);
      plot.add(cell, plot.random_position());
    }
  }
  void step(halo::Self<Cell> self) const {
    if (loses_the_last_reading(self->readings)) self.observe(in_rule);
    if (self.sum(disagreements).integer() != 0) self.observe(in_term);
    if (asks_to_lose_it(self->readings)) self.observe(asked);
    const double angle = self.uniform(-0.1, 0.1);
    if (fuses_a_turn(self->outline, halo::cos(angle), halo::sin(angle))) self.observe(fused);
    if (reorders_a_sum(self->outline)) self.observe(reordered);
    // C++ leaves this undefined, and AVX-512 has an instruction for it that gives another value.
    self->patch = static_cast<uint32_t>(std::floor(self.position().x - 10));
  }
};
HALO_MODEL(Loops, Cell)
"""


@pytest.mark.parametrize("compiler", COMPILERS)
def test_loops_are_computed_as_written(compiler, tmp_path):
    source = tmp_path / "loops.cpp"
    source.write_text(LOOPS)
    scenario = Scenario(source, 1)
    widest = run(scenario, tmp_path / "widest", env={"HALO_CXX": compiler})
    counts = widest.events("saved")[-1]["observables"]
    assert counts == {name: [0] for name in ("in_rule", "in_term", "asked", "fused", "reordered")}
    check_all_builds_agree(source, compiler, tmp_path)


def test_a_rule_gets_no_copy_of_the_whole_of_std_regex(tmp_path):
    """To optimise such a copy took minutes."""
    source = small_model.write_model(
        tmp_path,
        head="#include <regex>",
        rule="""static const std::regex low("[0-4]+");
            if (std::regex_match(std::to_string(self.pick(99)), low)) self.die();""",
    )
    halo("compile", source, "--out", tmp_path / "cells.so")
    symbols = subprocess.check_output(["nm", "--size-sort", tmp_path / "cells.so"], text=True)
    assert max(int(line.split()[0], 16) for line in symbols.splitlines()) < 100_000
