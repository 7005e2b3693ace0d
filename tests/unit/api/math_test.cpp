#include <gtest/gtest.h>

#include <bit>
#include <cfloat>
#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <halo/detail/abi.hpp>
#include <halo/math.hpp>
#include <random>
#include <vector>

namespace halo {
namespace {

struct Function {
  const char* name;
  double (*ours)(double);
  long double (*precise)(long double);
  double low, high;
  uint64_t pinned;  ///< a hash of the bits of all its results
};

constexpr int points = 10000;

double argument(const Function& function, int i) {
  return function.low + (function.high - function.low) * (i + 0.5) / points;
}

const std::vector<Function> functions = {
    {"exp", halo::exp, expl, -700, 700, 0xbc664f3a68f7a5d0},
    {"exp2", halo::exp2, exp2l, -1000, 1000, 0xb9cbc25b6135b610},
    {"expm1", halo::expm1, expm1l, -2, 2, 0xe055dc2b16f7334d},
    {"log", halo::log, logl, 0, 1000, 0x404eed33c5b20625},
    {"log2", halo::log2, log2l, 0, 1000, 0x1b1aa6af68e287bf},
    {"log10", halo::log10, log10l, 0, 1000, 0x48b90d604b24cefc},
    {"log1p", halo::log1p, log1pl, -1, 2, 0x1ade5eb79872733c},
    {"cbrt", halo::cbrt, cbrtl, -1000, 1000, 0x26f562bade3f6b12},
    {"sin", halo::sin, sinl, -1e4, 1e4, 0x43b33771e7b9de6c},
    {"cos", halo::cos, cosl, -1e4, 1e4, 0xc7691f0d7342db98},
    {"tan", halo::tan, tanl, -10, 10, 0xcf9d25adad065a2c},
    {"asin", halo::asin, asinl, -1, 1, 0xbb86087b213f6780},
    {"acos", halo::acos, acosl, -1, 1, 0xaf3c3589105db40a},
    {"atan", halo::atan, atanl, -50, 50, 0x35219dbb318b8e4f},
    {"sinh", halo::sinh, sinhl, -50, 50, 0x5b77ae65907aa749},
    {"cosh", halo::cosh, coshl, -50, 50, 0xd7406de62f138cf1},
    {"tanh", halo::tanh, tanhl, -10, 10, 0xb7097f422a3de792},
    {"erf", halo::erf, erfl, -5, 5, 0xbe0ea7c5ca186c3a},
    {"tgamma", halo::tgamma, tgammal, 0, 100, 0xc1d345d630f2e876},
    {"lgamma", halo::lgamma, lgammal, 3, 1000, 0x731bbb5e3b92d3d0},
    {"pow", [](double x) { return halo::pow(x, 2.75); }, [](long double x) { return powl(x, 2.75); }, 0, 100,
     0x345df2a49eafe280},
    {"atan2", [](double y) { return halo::atan2(y, -3); }, [](long double y) { return atan2l(y, -3); }, -9, 9,
     0x491ab73bbc13d133},
    {"hypot", [](double x) { return halo::hypot(x, 3); }, [](long double x) { return hypotl(x, 3); }, -9, 9,
     0x3340ba4ba7520d76},
    // Where SLEEF overflows too soon.
    {"exp", halo::exp, expl, 709.782711, 709.7827128, 0x5378430569a404d5},
    {"log1p", halo::log1p, log1pl, 1e307, 1.001e307, 0x0bbdad03eebcb386},
    {"sinh", halo::sinh, sinhl, -710.475, -709.78, 0xd83afcbca58477b6},
    {"cosh", halo::cosh, coshl, 709.78, 710.475, 0xaef37a12b0389ad8},
};

TEST(Math, IsWithinOneUnitInTheLastPlace) {
  for (const Function& function : functions) {
    for (int i = 0; i < points; ++i) {
      const double x = argument(function, i);
      const long double precise = function.precise(x);
      ASSERT_LE(std::abs(function.ours(x) - precise), 0x1p-52L * std::abs(precise))
          << function.name << " " << x;
    }
  }
}

// If this fails, digests of the same run differ between this machine or version of SLEEF and others.
TEST(Math, GivesThePinnedBits) {
  for (const Function& function : functions) {
    uint64_t hash = 0;
    for (int i = 0; i < points; ++i) {
      hash = (hash ^ std::bit_cast<uint64_t>(function.ours(argument(function, i)))) * 0x100000001b3;
    }
    EXPECT_EQ(hash, function.pinned) << function.name;
  }
}

/// Tries 1,000 arguments from `low` to `high`, and 20 on each side of `high`, the last with a finite result.
void expect_right_up_to(const char* name, auto ours, auto precise, double low, double high, int ulps = 1) {
  std::vector<double> xs;
  for (int i = 0; i < 1000; ++i) xs.push_back(std::lerp(low, high, i / 1000.0));
  for (int i = -20; i <= 20; ++i) xs.push_back(std::bit_cast<double>(std::bit_cast<int64_t>(high) + i));
  for (const double x : xs) {
    if (std::abs(x) <= std::abs(high)) {
      ASSERT_LE(std::abs(ours(x) - precise(x)), ulps * 0x1p-52L * std::abs(precise(x))) << name << " " << x;
    } else if (!std::isnan(x)) {
      ASSERT_EQ(ours(x), std::copysign(HUGE_VAL, ours(high))) << name << " " << x;
    }
  }
}

TEST(Math, IsInfiniteOnlyWhereTheAnswerIs) {
  expect_right_up_to("exp", halo::exp, expl, 709.78271, 709.782712893384);
  expect_right_up_to("expm1", halo::expm1, expm1l, 709.78271, 709.782712893384);
  expect_right_up_to("log1p", halo::log1p, log1pl, 1e306, DBL_MAX);
  for (const double sign : {-1, 1}) {
    expect_right_up_to("sinh", halo::sinh, sinhl, sign * 709, sign * 710.4758600739439);
    expect_right_up_to("cosh", halo::cosh, coshl, sign * 709, sign * 710.4758600739439);
    expect_right_up_to(
        "pow", [](double x) { return halo::pow(x, 3); }, [](long double x) { return powl(x, 3); },
        sign * 5.6438e102, sign * 5.643803094122361e102, 2);
    EXPECT_EQ(halo::sinh(sign * HUGE_VAL), sign * HUGE_VAL);
    EXPECT_EQ(halo::cosh(sign * DBL_MAX), HUGE_VAL);
    EXPECT_NEAR(halo::pow(sign * DBL_MAX, 1), sign * DBL_MAX, 0x1p-52 * DBL_MAX);
  }
  expect_right_up_to("tgamma", halo::tgamma, tgammal, 171.6243769, 171.6243769563027);
  expect_right_up_to("lgamma", halo::lgamma, lgammal, 2.55e305, 2.5599833278516383e305);
  for (int n = -1024; n <= 1024; ++n) {
    if (n == 0 || n == 1024 || 1024 % n != 0) continue;
    EXPECT_EQ(halo::pow(std::ldexp(1.0, n), 1024.0 / n), HUGE_VAL) << n;
  }
  for (const double pole : {halo::pow(0, -5e-324), halo::pow(0, -2), -halo::pow(-0.0, -3), halo::tgamma(0),
                            halo::lgamma(-2), -halo::log1p(-1)})
    EXPECT_EQ(pole, HUGE_VAL);
  for (const auto function : {halo::exp, halo::log1p, halo::tgamma, halo::lgamma})
    EXPECT_EQ(function(HUGE_VAL), HUGE_VAL);
}

/// The largest relative error at 1,000 arguments. It is a few times 2^-52 where all is well.
long double worst_error(double (*ours)(double), long double (*precise)(long double), double low,
                        double high) {
  long double worst = 0;
  for (int i = 0; i < 1000; ++i) {
    const double x = low + (high - low) * (i + 0.5) / 1000;
    // Numbers below DBL_MIN have the spacing of those just above it.
    const long double scale = std::max<long double>(std::abs(precise(x)), DBL_MIN);
    worst = std::max(worst, std::abs(ours(x) - precise(x)) / scale);
  }
  return worst;
}

TEST(Math, TgammaKeepsItsDigitsFarBelowZero) {
  EXPECT_LE(worst_error(halo::tgamma, tgammal, -177 - 1e-10, -177 - 1e-13), 0x1p-52);
  for (int pole = -100; pole > -210; --pole) {
    for (const double reach : {-1e-10, 1e-10, 0.999})
      ASSERT_LE(worst_error(halo::tgamma, tgammal, pole + reach / 1000, pole + reach), 0x1p-52) << pole;
    EXPECT_EQ(halo::signbit(halo::tgamma(pole - 0.5)), pole % 2 == 0) << pole;
    EXPECT_TRUE(std::isnan(halo::tgamma(pole))) << pole;
  }
  EXPECT_TRUE(halo::signbit(halo::tgamma(-1e15 - 0.5)));
  EXPECT_TRUE(std::isnan(halo::tgamma(-HUGE_VAL)));
}

TEST(Math, LgammaKeepsItsDigitsNearItsNegativeZeros) {
  EXPECT_LE(worst_error(halo::lgamma, lgammal, -2.4570248, -2.4570247), 0x1p-51);
  for (int left = -3; left > -20; --left) {
    for (const int pole : {left, left + 1}) {
      double zero = left + 0.4, beyond = pole;
      for (int halving = 0; halving < 60; ++halving) {
        const double middle = (zero + beyond) / 2;
        (lgammal(middle) < 0 ? zero : beyond) = middle;
      }
      // The least reach tries every number around the zero.
      for (double reach = std::abs(zero - pole) / 2; reach > 1e-15; reach /= 16)
        ASSERT_LE(worst_error(halo::lgamma, lgammal, zero - reach, zero + reach), 0x1p-51) << zero;
    }
  }
}

/// Ordinary numbers beside awkward ones, since a vector function takes a slow path if any lane needs it.
std::vector<double> mixed_arguments(uint64_t seed) {
  constexpr std::array<double, 16> awkward{0.0,  -0.0,   1,      -1,     0.5,   2,        -3,        15,
                                           1e14, 709.78, -745.1, 5e-324, 1e308, INFINITY, -INFINITY, NAN};
  std::mt19937_64 random(seed);
  std::vector<double> all(std::getenv("HALO_LONG") != nullptr ? 20'000'000 : 40'000);
  for (size_t i = 0; i < all.size(); ++i) {
    const double unit = static_cast<double>(random() >> 11) * 0x1p-52 - 1;
    const int exponent = static_cast<int>(random() % 120) - 60;
    const std::array<double, 6> choices{unit,
                                        20 * unit,
                                        750 * unit,
                                        std::ldexp(unit, exponent),
                                        std::bit_cast<double>(random()),
                                        awkward[random() % awkward.size()]};
    all[i] = choices[random() % (1 + i / 64 % choices.size())];
  }
  return all;
}

/// Where SLEEF's finite results lose digits. What takes their place must be nearly `precise`.
bool is_replaced(std::string_view name, double x, double result) {
  if (!std::isfinite(result)) return false;
  return (name == "tgamma" && x < -170) || (name == "lgamma" && x < -2 && std::abs(result) < 0.0625);
}

/// `ours` is called with each set of instructions, as a function with a `target` attribute would call it.
/// It must give the bits of `plain`, unless that is infinite where `precise` is not, or `is_replaced`.
void expect_same_bits(const char* name, auto ours, auto plain, auto precise) {
  static const std::vector<double> xs = mixed_arguments(1), ys = mixed_arguments(2);
  std::vector<double> expected(xs.size()), results(xs.size());
  for (size_t i = 0; i < xs.size(); ++i) {
    expected[i] = plain(xs[i], ys[i]);
    if (std::isinf(expected[i]) && std::abs(precise(xs[i], ys[i])) <= DBL_MAX) {
      expected[i] = ours(xs[i], ys[i]);
    } else if (is_replaced(name, xs[i], expected[i])) {
      expected[i] = ours(xs[i], ys[i]);
      const long double right = precise(xs[i], ys[i]);
      ASSERT_LE(std::abs(expected[i] - right), 0x1p-51 * std::max<long double>(std::abs(right), DBL_MIN))
          << name << " " << xs[i];
      ASSERT_EQ(std::signbit(expected[i]), std::signbit(right)) << name << " " << xs[i];
    }
  }
  const auto agrees = [&](size_t i, double result) {
    return std::isnan(result) ? std::isnan(expected[i])
                              : std::bit_cast<uint64_t>(result) == std::bit_cast<uint64_t>(expected[i]);
  };
  for (size_t i = 0; i < xs.size(); ++i) ASSERT_TRUE(agrees(i, ours(xs[i], ys[i]))) << name << " " << xs[i];
  for (const detail::Simd simd : {detail::Simd::scalar, detail::Simd::avx2, detail::Simd::avx512}) {
    detail::with_simd(std::min(simd, detail::widest_simd()),
                      [&, x = xs.data(), y = ys.data(), out = results.data(), count = xs.size()] {
                        for (size_t i = 0; i < count; ++i) out[i] = ours(x[i], y[i]);
                      });
    for (size_t i = 0; i < xs.size(); ++i) ASSERT_TRUE(agrees(i, results[i])) << name << " " << xs[i];
  }
}

#define UNARY(name)                                                               \
  expect_same_bits(                                                               \
      #name, [](double x, double) { return halo::name(x); },                      \
      [](double x, double) { return detail::Sleef_cinz_##name##d1_u10purec(x); }, \
      [](double x, double) { return name##l(x); })
#define BINARY(name, ulps)                                        \
  expect_same_bits(                                               \
      #name, [](double x, double y) { return halo::name(x, y); }, \
      detail::Sleef_cinz_##name##d1_##ulps##purec, name##l)

TEST(Math, GivesTheSameBitsInEveryLaneOfEveryWidth) {
  UNARY(exp), UNARY(exp2), UNARY(expm1), UNARY(log), UNARY(log2), UNARY(log10), UNARY(log1p), UNARY(cbrt),
      UNARY(sin), UNARY(cos), UNARY(tan), UNARY(asin), UNARY(acos), UNARY(atan), UNARY(sinh), UNARY(cosh),
      UNARY(tanh), UNARY(erf), UNARY(tgamma), UNARY(lgamma);
  BINARY(pow, u10), BINARY(atan2, u10), BINARY(hypot, u05);
}

}  // namespace
}  // namespace halo
