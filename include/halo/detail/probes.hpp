// Finds out, as a plug-in is loaded, whether it was built with one of g++'s two vectorisers. Both get plain
// C++ wrong: see journal/skipped-rounding.md and journal/bugs/w1-no-vectoriser.md.
#pragma once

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

template <int lanes>
bool skips_rounding_of() {
  RoundTrip<lanes> trip{};
  for (double& value : trip.given) value = 1.0 / 3;
  // Through a pointer that the compiler cannot follow, so that it compiles the conversions for any values.
  RoundTrip<lanes>* volatile hidden = &trip;
  hidden->make();
  bool skipped = false;
  for (const double value : trip.doubled) skipped = skipped || value != 2.0 * static_cast<float>(1.0 / 3);
  return skipped;
}

/// Whether double(float(x)) comes back unrounded, with any width of vector.
inline bool skips_rounding() {
  return skips_rounding_of<2>() || skips_rounding_of<4>() || skips_rounding_of<8>();
}

#if defined(__x86_64__) && !defined(__clang__)

// In a loop that it has vectorised, g++ calls a variant of a `simd` function, whose name the vector ABI
// fixes. Here the function gives 0, and its variants give 1. Only the assembler sees that they are defined,
// or g++ would make variants of its own.
extern "C" [[gnu::const, gnu::simd("notinbranch"), gnu::visibility("hidden")]] double halo_lane(
    double) noexcept;

inline double one_lane(double) noexcept asm("halo_lane");
[[gnu::used]] inline double one_lane(double) noexcept { return 0; }

#define HALO_DETAIL_VARIANT(name, lanes, instructions)                                                     \
  using name##_lanes [[gnu::vector_size(8 * (lanes))]] = double;                                           \
  extern "C" [[gnu::used, gnu::target(instructions), gnu::visibility("hidden")]] inline name##_lanes name( \
      name##_lanes) noexcept {                                                                             \
    return name##_lanes{} + 1;                                                                             \
  }
HALO_DETAIL_VARIANT(_ZGVbN2v_halo_lane, 2, "sse2")
HALO_DETAIL_VARIANT(_ZGVcN4v_halo_lane, 4, "avx")
HALO_DETAIL_VARIANT(_ZGVdN4v_halo_lane, 4, "avx")
HALO_DETAIL_VARIANT(_ZGVeN8v_halo_lane, 8, "avx512f")

inline bool vectorises_loops() {
  double values[64]{};  // NOLINT(modernize-avoid-c-arrays): std::array's operator[] is a call
  double* const volatile hidden = values;
  double* const each = hidden;
  for (int i = 0; i < 64; ++i) each[i] = halo_lane(each[i]);
  return hidden[32] != 0;
}

#else

inline bool vectorises_loops() { return false; }

#endif

}  // namespace halo::detail
