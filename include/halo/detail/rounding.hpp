// Finds out whether this code's compiler skips the rounding in double(float(x)), as g++ 12 does once its SLP
// vectoriser has packed several. See journal/skipped-rounding.md.
#pragma once

#include "halo/detail/abi.hpp"
#include "halo/pair.hpp"

namespace halo::detail {

/// As many conversions as fill a vector. It calls nothing, so it is packed even where nothing is inlined.
template <int lanes>
struct RoundTrip {
  // NOLINTBEGIN(modernize-avoid-c-arrays): std::array's operator[] is a call
  double given[lanes], doubled[lanes];
  float kept[lanes];
  // NOLINTEND(modernize-avoid-c-arrays)

  [[gnu::always_inline]] void make() {
#pragma GCC unroll 8
    for (int i = 0; i < lanes; ++i) kept[i] = static_cast<float>(given[i]);
#pragma GCC unroll 8
    for (int i = 0; i < lanes; ++i) doubled[i] = 2.0 * kept[i];
  }
};

/// `run` calls what it is given, compiled as some of a model's code would be.
template <int lanes, class Run>
bool skips_rounding_of(const Run& run) {
  RoundTrip<lanes> trip{};
  for (double& value : trip.given) value = 1.0 / 3;
  // Through a pointer that the compiler cannot follow, so that it compiles the conversions for any values.
  RoundTrip<lanes>* volatile hidden = &trip;
  run([&] { hidden->make(); });
  bool skipped = false;
  for (const double value : trip.doubled) skipped = skipped || value != 2.0 * static_cast<float>(1.0 / 3);
  return skipped;
}

/// Tries every width of vector, with each set of instructions that this processor has.
inline bool skips_rounding() {
  const auto skips = [](const auto& run) {
    return skips_rounding_of<2>(run) || skips_rounding_of<4>(run) || skips_rounding_of<8>(run);
  };
  for (const Simd simd : {Simd::scalar, Simd::avx2, Simd::avx512}) {
    if (simd > widest_simd()) break;
    if (skips([simd](const auto& work) { with_simd(simd, work); })) return true;
    if (skips([simd](const auto& work) { terms_with_simd(simd, work); })) return true;
  }
  return false;
}

}  // namespace halo::detail
