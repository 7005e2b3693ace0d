// Functions that give the same bits on every processor, which those of <cmath> do not.
// sqrt, abs, floor, ceil, round, fmod, min and max are exact, so the standard ones are safe too.
#pragma once

#include <cmath>
#include <numbers>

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

}  // namespace halo
