// Binds halo::exp and the rest to SLEEF. Its "cinz" variants use no fused multiply-add, and give the same
// bits in every lane of every width, so which of them computes a value never shows.
//
// HALO_DETAIL_SLEEF(exp, u10, UNARY, TWO_LANES) provides `double halo_exp(double)`. u10 is SLEEF's name for
// the accuracy. For a single value it calls SLEEF's function of ONE_LANE or of TWO_LANES, whichever is
// faster. A model's plain build calls only those of one lane.
#pragma once

namespace halo::detail {
using Doubles2 [[gnu::vector_size(16)]] = double;
using Doubles4 [[gnu::vector_size(32)]] = double;
using Doubles8 [[gnu::vector_size(64)]] = double;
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

#define HALO_DETAIL_DECLARE(name, ulps, arity)                                                             \
  [[gnu::const]] double Sleef_cinz_##name##d1_##ulps##purec(HALO_DETAIL_TAKES_##arity(double)) noexcept;   \
  [[gnu::const]] Doubles2 Sleef_cinz_##name##d2_##ulps##sse2(HALO_DETAIL_TAKES_##arity(Doubles2)) noexcept;

#if defined(__x86_64__) && !defined(HALO_PLAIN_BUILD) && !defined(__clang__)

// g++ vectorises a loop that calls a function marked `simd`, by calling variants whose names the vector ABI
// fixes: _ZGVeN8v_halo_exp takes eight doubles. It must see no definition, or it would make slow variants of
// its own. So the scalar one is defined under another name, and only the assembler knows that they are one.
#define HALO_DETAIL_SLEEF(name, ulps, arity, lanes)                                                        \
  HALO_DETAIL_DECLARE(name, ulps, arity)                                                                   \
  [[gnu::const, gnu::simd("notinbranch"), gnu::visibility("hidden")]]                                      \
  double halo_##name(HALO_DETAIL_TAKES_##arity(double)) noexcept;                                          \
  inline double halo_scalar_##name(HALO_DETAIL_TAKES_##arity(double)) noexcept asm("halo_" #name);         \
  [[gnu::used]] inline double halo_scalar_##name(HALO_DETAIL_TAKES_##arity(double)) noexcept {             \
    return HALO_DETAIL_##lanes(name, ulps, arity);                                                         \
  }                                                                                                        \
  HALO_DETAIL_VARIANT(name, ulps, arity, b, 2, "sse2", sse2)                                               \
  HALO_DETAIL_VARIANT(name, ulps, arity, c, 4, "avx", avx)                                                 \
  HALO_DETAIL_VARIANT(name, ulps, arity, d, 4, "avx", avx)                                                 \
  HALO_DETAIL_VARIANT(name, ulps, arity, e, 8, "avx512f", avx512fnofma)

#define HALO_DETAIL_NAME_UNARY(isa, width, name) _ZGV##isa##N##width##v_halo_##name
#define HALO_DETAIL_NAME_BINARY(isa, width, name) _ZGV##isa##N##width##vv_halo_##name
#define HALO_DETAIL_VARIANT(name, ulps, arity, isa, width, instructions, suffix)                           \
  Doubles##width Sleef_cinz_##name##d##width##_##ulps##suffix(HALO_DETAIL_TAKES_##arity(Doubles##width)) noexcept; \
  [[gnu::used, gnu::target(instructions), gnu::visibility("hidden")]] inline Doubles##width                \
  HALO_DETAIL_NAME_##arity(isa, width, name)(HALO_DETAIL_TAKES_##arity(Doubles##width)) noexcept {         \
    return Sleef_cinz_##name##d##width##_##ulps##suffix(HALO_DETAIL_PASS_##arity);                         \
  }

#else

#define HALO_DETAIL_SLEEF(name, ulps, arity, lanes)                                                        \
  HALO_DETAIL_DECLARE(name, ulps, arity)                                                                   \
  [[gnu::always_inline]] inline double halo_##name(HALO_DETAIL_TAKES_##arity(double)) noexcept {           \
    return HALO_DETAIL_##lanes(name, ulps, arity);                                                         \
  }

#endif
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
