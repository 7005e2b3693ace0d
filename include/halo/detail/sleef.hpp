// Binds halo::exp and the rest to SLEEF. Its "cinz" variants use no fused multiply-add, and give the same
// bits in every lane of every width, so which of them computes a value never shows.
//
// HALO_DETAIL_SLEEF(exp, u10, UNARY, TWO_LANES) provides `double halo_exp(double)`. u10 is SLEEF's name for
// the accuracy. For a single value it calls SLEEF's function of ONE_LANE or of TWO_LANES, whichever is
// faster. A model's plain build calls only those of one lane.
#pragma once

namespace halo::detail {
using Doubles2 [[gnu::vector_size(16)]] = double;
}  // namespace halo::detail

// clang-format off
#define HALO_DETAIL_TAKES_UNARY(Type) Type x
#define HALO_DETAIL_TAKES_BINARY(Type) Type x, Type y
#define HALO_DETAIL_PASS_UNARY x
#define HALO_DETAIL_PASS_BINARY x, y
#define HALO_DETAIL_PAIRS_UNARY Doubles2{x, x}
#define HALO_DETAIL_PAIRS_BINARY Doubles2{x, x}, Doubles2{y, y}

#define HALO_DETAIL_ONE_LANE(name, ulps, arity) Sleef_cinz_##name##d1_##ulps##purec(HALO_DETAIL_PASS_##arity)
#if defined(__x86_64__) && !defined(HALO_PLAIN_BUILD)
#define HALO_DETAIL_TWO_LANES(name, ulps, arity) Sleef_cinz_##name##d2_##ulps##sse2(HALO_DETAIL_PAIRS_##arity)[0]
#else
#define HALO_DETAIL_TWO_LANES HALO_DETAIL_ONE_LANE
#endif

#define HALO_DETAIL_SLEEF(name, ulps, arity, lanes)                                                        \
  [[gnu::const]] double Sleef_cinz_##name##d1_##ulps##purec(HALO_DETAIL_TAKES_##arity(double)) noexcept;   \
  [[gnu::const]] Doubles2 Sleef_cinz_##name##d2_##ulps##sse2(HALO_DETAIL_TAKES_##arity(Doubles2)) noexcept; \
  [[gnu::always_inline]] inline double halo_##name(HALO_DETAIL_TAKES_##arity(double)) noexcept {           \
    return HALO_DETAIL_##lanes(name, ulps, arity);                                                         \
  }
// clang-format on

namespace halo::detail {
extern "C" {
HALO_DETAIL_SLEEF(exp, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(exp2, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(expm1, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(log, u10, UNARY, ONE_LANE)
HALO_DETAIL_SLEEF(log2, u10, UNARY, ONE_LANE)
HALO_DETAIL_SLEEF(log10, u10, UNARY, ONE_LANE)
HALO_DETAIL_SLEEF(log1p, u10, UNARY, ONE_LANE)
HALO_DETAIL_SLEEF(cbrt, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(sin, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(cos, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(tan, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(asin, u10, UNARY, ONE_LANE)
HALO_DETAIL_SLEEF(acos, u10, UNARY, ONE_LANE)
HALO_DETAIL_SLEEF(atan, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(sinh, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(cosh, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(tanh, u10, UNARY, TWO_LANES)
HALO_DETAIL_SLEEF(erf, u10, UNARY, ONE_LANE)
HALO_DETAIL_SLEEF(tgamma, u10, UNARY, ONE_LANE)
HALO_DETAIL_SLEEF(lgamma, u10, UNARY, ONE_LANE)
HALO_DETAIL_SLEEF(pow, u10, BINARY, TWO_LANES)
HALO_DETAIL_SLEEF(atan2, u10, BINARY, TWO_LANES)
HALO_DETAIL_SLEEF(hypot, u05, BINARY, TWO_LANES)
}
}  // namespace halo::detail
