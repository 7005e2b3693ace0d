// Functions that give the same bits on every processor, which those of <cmath> do not.
// sqrt, abs, floor, ceil, round, fmod, min and max are exact, so the standard ones are safe too.
// std::fmax, fmin, copysign and signbit are not: they show the order of two zeros or the sign of a NaN, which
// a compiler may choose.
#pragma once

#include <array>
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

/// 1 / tgamma(x) to about 33 digits, for an x from -200 to 0, where SLEEF loses digits in places.
/// The four operations on 128 bits are done in software, and IEEE 754 fixes their results.
inline __float128 inverse_gamma(double x) {
  struct Sum {
    double high, low;
  };
  // The Taylor series of 1 / tgamma(1 + z), from its highest power down.
  constexpr std::array<Sum, 34> series{
      {{-1.7323564459105165e-24, -1.7540883508197598e-40}, {2.736030048608e-23, -2.8599315416397774e-39},
       {-2.0542335517666728e-22, 3.6856892424568953e-39},  {1.337351730493693e-22, 2.6434059649079228e-39},
       {1.7144063219273374e-20, 5.230715150426935e-38},    {-2.29874568443537e-19, 1.3335481917069145e-36},
       {1.4123806553180319e-18, -7.576946701116294e-35},   {1.1866922547516004e-18, -4.2037265494226014e-35},
       {-1.1812593016974588e-16, 6.422257838149681e-33},   {1.2267786282382608e-15, -5.072915146023867e-32},
       {-5.348122539423018e-15, -1.6208384686356568e-31},  {-2.0583260535665066e-14, -1.4747481491954336e-30},
       {5.100370287454476e-13, 2.253001461085878e-29},     {-3.696805618642206e-12, 2.7050034921703885e-28},
       {7.782263439905071e-12, 4.397255556595848e-28},     {1.0434267116911005e-10, -2.9298419956825035e-27},
       {-1.18127457048702e-09, -1.0052356155716208e-25},   {5.002007644469223e-09, -1.538123614056751e-26},
       {6.116095104481416e-09, -2.693458298171306e-25},    {-2.056338416977607e-07, -3.0061601618645134e-24},
       {1.133027231981696e-06, -4.622235212104869e-23},    {-1.2504934821426706e-06, -2.66214092271898e-23},
       {-2.013485478078824e-05, 3.0488773972037385e-23},   {0.0001280502823881162, -9.359124499198967e-21},
       {-0.00021524167411495098, 2.3758686180729364e-21},  {-0.0011651675918590652, 5.659947853880981e-20},
       {0.0072189432466631, -3.6006537063394283e-19},      {-0.009621971527876973, -5.300031368830263e-19},
       {-0.04219773455554433, -3.3579992682480134e-18},    {0.16653861138229148, 1.0189144546842026e-17},
       {-0.04200263503409524, 1.4920306285650505e-18},     {-0.6558780715202539, 2.137185197068536e-17},
       {0.5772156649015329, -4.942915152430645e-18},       {1.0, 0.0}}};
  __float128 z = x, product = z;
  while (z < -0.5) {
    z += 1;
    product *= z;
  }
  __float128 sum = 0;
  for (const Sum& term : series) sum = sum * z + term.low + term.high;
  return product * sum;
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
  if (x < -170 && !std::isnan(result)) {
    if (x < -200) return std::fmod(x, 2) > -1 ? -0.0 : 0.0;
    return static_cast<double>(1 / detail::inverse_gamma(x));
  }
  return result == detail::infinity && x > 2 ? (x - 1) * detail::halo_tgamma(x - 1) : result;
}
inline double lgamma(double x) {
  const double result = detail::halo_lgamma(x);
  if (x < -2 && std::abs(result) < 0.0625) {
    const __float128 inverse = detail::inverse_gamma(x);
    return -log1p(static_cast<double>((inverse < 0 ? -inverse : inverse) - 1));
  }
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
