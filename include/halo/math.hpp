// Functions that give the same bits on every processor, which those of <cmath> do not.
// sqrt, abs, floor, ceil, round, fmod, min and max are exact, so the standard ones are safe too.
// std::fmax, fmin, copysign and signbit are not: they show the order of two zeros or the sign of a NaN, which
// a compiler may choose.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <numbers>
#include <type_traits>

#include "halo/detail/sleef.hpp"

namespace halo {

using std::sqrt;
inline constexpr double pi = std::numbers::pi;

// Some of SLEEF's functions overflow a little before the answer does. Each of those is computed again, from a
// smaller argument, if it gives infinity.
namespace detail {
inline constexpr double infinity = std::numeric_limits<double>::infinity();

/// e^x / 8, for an x above 709.
inline double eighth_of_exp(double x) {
  // x - shift is exact, and shift - excess is log(4).
  constexpr double shift = 0x1.62e42fefa3ap0, excess = 0x1.0ca86c3898dp-48;
  const double nearly = halo_cosh(x - shift);
  return nearly + nearly * excess;
}
}  // namespace detail

inline double exp(double x) {
  const double result = detail::halo_exp(x);
  return result == detail::infinity ? 8 * detail::eighth_of_exp(x) : result;
}
inline double exp2(double x) { return detail::halo_exp2(x); }
inline double expm1(double x) { return detail::halo_expm1(x); }
inline double log(double x) { return detail::halo_log(x); }
inline double log2(double x) { return detail::halo_log2(x); }
inline double log10(double x) { return detail::halo_log10(x); }
inline double log1p(double x) {
  const double result = detail::halo_log1p(x);
  return result == detail::infinity ? log(x) : result;
}
inline double cbrt(double x) { return detail::halo_cbrt(x); }
inline double sin(double x) { return detail::halo_sin(x); }
inline double cos(double x) { return detail::halo_cos(x); }
inline double tan(double x) { return detail::halo_tan(x); }
inline double asin(double x) { return detail::halo_asin(x); }
inline double acos(double x) { return detail::halo_acos(x); }
inline double atan(double x) { return detail::halo_atan(x); }
inline double sinh(double x) {
  const double result = detail::halo_sinh(x);
  if (std::abs(result) != detail::infinity) return result;
  return (x < 0 ? -4 : 4) * detail::eighth_of_exp(std::abs(x));
}
inline double cosh(double x) {
  const double result = detail::halo_cosh(x);
  return result == detail::infinity ? 4 * detail::eighth_of_exp(std::abs(x)) : result;
}
inline double tanh(double x) { return detail::halo_tanh(x); }
inline double erf(double x) { return detail::halo_erf(x); }
inline double tgamma(double x) {
  const double result = detail::halo_tgamma(x);
  return result == detail::infinity && x > 2 ? (x - 1) * detail::halo_tgamma(x - 1) : result;
}
inline double lgamma(double x) {
  const double result = detail::halo_lgamma(x);
  if (result != detail::infinity || x < 2) return result;
  return 2 * detail::halo_lgamma(x / 2) + x * std::numbers::ln2;
}
inline double pow(double x, double y) {
  const double result = detail::halo_pow(x, y);
  if (std::abs(result) != detail::infinity || std::abs(y) < 0.5) return result;
  if (y == 1) return x;  // the square of the largest number's root overflows
  const double root = detail::halo_pow(std::abs(x), y / 2);
  return (result < 0 ? -root : root) * root;
}
inline double atan2(double y, double x) { return detail::halo_atan2(y, x); }
inline double hypot(double x, double y) { return detail::halo_hypot(x, y); }

namespace detail {
/// The type in which <cmath> would compute with these arguments.
template <class... Numbers>
using RealFor = std::conditional_t<(std::is_same_v<Numbers, float> && ...), float, double>;
}  // namespace detail

/// True for negative numbers and -0. False for every NaN.
template <class Number>
constexpr bool signbit(Number x) {
  return std::bit_cast<int64_t>(static_cast<double>(x)) < 0 && !std::isnan(x);
}

/// The size of `size` with the sign of `sign`. A NaN counts as positive.
template <class A, class B, class Real = detail::RealFor<A, B>>
constexpr Real copysign(A size, B sign) {
  const Real magnitude = std::abs(static_cast<Real>(size));
  return halo::signbit(sign) ? -magnitude : magnitude;
}

/// The greater number. A NaN is skipped, and 0 is greater than -0.
template <class A, class B, class Real = detail::RealFor<A, B>>
constexpr Real fmax(A a, B b) {
  const auto x = static_cast<Real>(a), y = static_cast<Real>(b);
  return x < y || std::isnan(x) || (x == y && halo::signbit(x)) ? y : x;
}

/// The lesser number. A NaN is skipped, and -0 is less than 0.
template <class A, class B, class Real = detail::RealFor<A, B>>
constexpr Real fmin(A a, B b) {
  return -halo::fmax(-static_cast<Real>(a), -static_cast<Real>(b));
}

}  // namespace halo
