#include "step/simd.hpp"

#include <algorithm>
#include <bit>
#include <utility>

// Highway compiles this file, and so the kernels' headers, once for each instruction set.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "step/simd.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();

// Each may use those before it.
// clang-format off
#include "step/kernels/vectors.hpp"
#include "step/kernels/locate.hpp"
#include "step/kernels/search_singly.hpp"
#include "step/kernels/search.hpp"
#include "step/kernels/pairs.hpp"
#include "step/kernels/lists.hpp"
#include "step/kernels/sort.hpp"
#include "step/kernels/draw.hpp"
#include "step/kernels/tags.hpp"
#include "step/kernels/choose.hpp"
// clang-format on

namespace halo::HWY_NAMESPACE {

inline Kernels kernels(Simd simd) {
  return {simd,        locate,          sum_before, search<true>, search<false>,
          search_each, keep_neighbours, sort_lists, measure,      accumulate,
          draw,        make_tags,       find_tag,   choose_from,  choose_by_bit};
}

}  // namespace halo::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halo {

Kernels kernels_for([[maybe_unused]] Simd most) {
#if HWY_ARCH_X86_64
  const int64_t supported = hwy::SupportedTargets();
  if (most >= Simd::avx512 && (supported & HWY_AVX3) != 0) return N_AVX3::kernels(Simd::avx512);
  if (most >= Simd::avx2 && (supported & HWY_AVX2) != 0) return N_AVX2::kernels(Simd::avx2);
#endif
  return HWY_STATIC_DISPATCH(kernels)(Simd::scalar);
}

}  // namespace halo
#endif
