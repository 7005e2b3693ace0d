#include "search/kernels.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "base/opaque.hpp"

// Highway compiles this file, and so the kernels' headers, once for each instruction set.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();

// Each may use those before it.
// clang-format off
#include "search/kernels/vectors.hpp"
#include "search/kernels/gather.hpp"
#include "search/kernels/marks.hpp"
#include "search/kernels/choose.hpp"
#include "search/kernels/locate.hpp"
#include "search/kernels/search_singly.hpp"
#include "search/kernels/search.hpp"
#include "search/kernels/measure.hpp"
#include "search/kernels/accumulate.hpp"
#include "search/kernels/lists.hpp"
#include "search/kernels/sort.hpp"
// clang-format on

namespace halo::HWY_NAMESPACE {

inline SearchKernels search_kernels(Simd simd) {
  return {simd,       set_marks,  list_slots,   choose_outside, choose_by_faces, choose_inside,
          locate,     sum_before, search<true>, search<false>,  search_each,     keep_neighbours,
          sort_lists, measure,    turn_round,   accumulate,     list_terms,      add_listed};
}

}  // namespace halo::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halo {

SearchKernels search_kernels_for([[maybe_unused]] Simd most) {
#if HWY_ARCH_X86_64
  const int64_t supported = hwy::SupportedTargets();
  if (most >= Simd::avx512 && (supported & HWY_AVX3) != 0) return N_AVX3::search_kernels(Simd::avx512);
  if (most >= Simd::avx2 && (supported & HWY_AVX2) != 0) return N_AVX2::search_kernels(Simd::avx2);
#endif
  return HWY_STATIC_DISPATCH(search_kernels)(Simd::scalar);
}

}  // namespace halo
#endif
