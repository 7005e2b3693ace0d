// Functions that give the same bits on every processor, which those of <cmath> do not.
// sqrt, abs, floor, ceil, round, fmod, min and max are exact, so the standard ones are safe too.
// std::fmax, fmin, copysign and signbit are not: they show the order of two zeros or the sign of a NaN, which
// a compiler may choose.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <type_traits>

#include "halo/detail/sleef.hpp"

namespace halo {

using std::sqrt;
inline constexpr double pi = std::numbers::pi;

inline double exp(double x) { return detail::halo_exp(x); }
inline double exp2(double x) { return detail::halo_exp2(x); }
inline double expm1(double x) { return detail::halo_expm1(x); }
inline double log(double x) { return detail::halo_log(x); }
inline double log2(double x) { return detail::halo_log2(x); }
inline double log10(double x) { return detail::halo_log10(x); }
inline double log1p(double x) { return detail::halo_log1p(x); }
inline double cbrt(double x) { return detail::halo_cbrt(x); }
inline double sin(double x) { return detail::halo_sin(x); }
inline double cos(double x) { return detail::halo_cos(x); }
inline double tan(double x) { return detail::halo_tan(x); }
inline double asin(double x) { return detail::halo_asin(x); }
inline double acos(double x) { return detail::halo_acos(x); }
inline double atan(double x) { return detail::halo_atan(x); }
inline double sinh(double x) { return detail::halo_sinh(x); }
inline double cosh(double x) { return detail::halo_cosh(x); }
inline double tanh(double x) { return detail::halo_tanh(x); }
inline double erf(double x) { return detail::halo_erf(x); }
inline double tgamma(double x) { return detail::halo_tgamma(x); }
inline double lgamma(double x) { return detail::halo_lgamma(x); }
inline double pow(double x, double y) { return detail::halo_pow(x, y); }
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
