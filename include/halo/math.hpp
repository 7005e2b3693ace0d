// Functions that give the same bits on every processor, which those of <cmath> do not.
// sqrt, abs, floor, ceil, round, fmod, min and max are exact, so the standard ones are safe too.
#pragma once

#include <cmath>
#include <numbers>

// SLEEF's portable variants, which use no fused multiply-add.
extern "C" {
[[gnu::const]] double Sleef_cinz_expd1_u10purec(double);
[[gnu::const]] double Sleef_cinz_exp2d1_u10purec(double);
[[gnu::const]] double Sleef_cinz_expm1d1_u10purec(double);
[[gnu::const]] double Sleef_cinz_logd1_u10purec(double);
[[gnu::const]] double Sleef_cinz_log2d1_u10purec(double);
[[gnu::const]] double Sleef_cinz_log10d1_u10purec(double);
[[gnu::const]] double Sleef_cinz_log1pd1_u10purec(double);
[[gnu::const]] double Sleef_cinz_cbrtd1_u10purec(double);
[[gnu::const]] double Sleef_cinz_sind1_u10purec(double);
[[gnu::const]] double Sleef_cinz_cosd1_u10purec(double);
[[gnu::const]] double Sleef_cinz_tand1_u10purec(double);
[[gnu::const]] double Sleef_cinz_asind1_u10purec(double);
[[gnu::const]] double Sleef_cinz_acosd1_u10purec(double);
[[gnu::const]] double Sleef_cinz_atand1_u10purec(double);
[[gnu::const]] double Sleef_cinz_sinhd1_u10purec(double);
[[gnu::const]] double Sleef_cinz_coshd1_u10purec(double);
[[gnu::const]] double Sleef_cinz_tanhd1_u10purec(double);
[[gnu::const]] double Sleef_cinz_erfd1_u10purec(double);
[[gnu::const]] double Sleef_cinz_tgammad1_u10purec(double);
[[gnu::const]] double Sleef_cinz_lgammad1_u10purec(double);
[[gnu::const]] double Sleef_cinz_powd1_u10purec(double, double);
[[gnu::const]] double Sleef_cinz_atan2d1_u10purec(double, double);
[[gnu::const]] double Sleef_cinz_hypotd1_u05purec(double, double);
}

namespace halo {

using std::sqrt;
inline constexpr double pi = std::numbers::pi;

inline double exp(double x) { return Sleef_cinz_expd1_u10purec(x); }
inline double exp2(double x) { return Sleef_cinz_exp2d1_u10purec(x); }
inline double expm1(double x) { return Sleef_cinz_expm1d1_u10purec(x); }
inline double log(double x) { return Sleef_cinz_logd1_u10purec(x); }
inline double log2(double x) { return Sleef_cinz_log2d1_u10purec(x); }
inline double log10(double x) { return Sleef_cinz_log10d1_u10purec(x); }
inline double log1p(double x) { return Sleef_cinz_log1pd1_u10purec(x); }
inline double cbrt(double x) { return Sleef_cinz_cbrtd1_u10purec(x); }
inline double sin(double x) { return Sleef_cinz_sind1_u10purec(x); }
inline double cos(double x) { return Sleef_cinz_cosd1_u10purec(x); }
inline double tan(double x) { return Sleef_cinz_tand1_u10purec(x); }
inline double asin(double x) { return Sleef_cinz_asind1_u10purec(x); }
inline double acos(double x) { return Sleef_cinz_acosd1_u10purec(x); }
inline double atan(double x) { return Sleef_cinz_atand1_u10purec(x); }
inline double sinh(double x) { return Sleef_cinz_sinhd1_u10purec(x); }
inline double cosh(double x) { return Sleef_cinz_coshd1_u10purec(x); }
inline double tanh(double x) { return Sleef_cinz_tanhd1_u10purec(x); }
inline double erf(double x) { return Sleef_cinz_erfd1_u10purec(x); }
inline double tgamma(double x) { return Sleef_cinz_tgammad1_u10purec(x); }
inline double lgamma(double x) { return Sleef_cinz_lgammad1_u10purec(x); }
inline double pow(double x, double y) { return Sleef_cinz_powd1_u10purec(x, y); }
inline double atan2(double y, double x) { return Sleef_cinz_atan2d1_u10purec(y, x); }
inline double hypot(double x, double y) { return Sleef_cinz_hypotd1_u05purec(x, y); }

}  // namespace halo
