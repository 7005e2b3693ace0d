#include "step/simd.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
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
#include "search/kernels/vectors.hpp"
#include "step/kernels/draw.hpp"
#include "step/kernels/positions.hpp"
#include "step/kernels/stream.hpp"
// clang-format on

namespace halo::HWY_NAMESPACE {

inline StepKernels step_kernels(Simd simd) { return {simd, draw, move_page, page_inside, stream_lines}; }

}  // namespace halo::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halo {

StepKernels step_kernels_for([[maybe_unused]] Simd most) {
#if HWY_ARCH_X86_64
  const int64_t supported = hwy::SupportedTargets();
  if (most >= Simd::avx512 && (supported & HWY_AVX3) != 0) return N_AVX3::step_kernels(Simd::avx512);
  if (most >= Simd::avx2 && (supported & HWY_AVX2) != 0) return N_AVX2::step_kernels(Simd::avx2);
#endif
  return HWY_STATIC_DISPATCH(step_kernels)(Simd::scalar);
}

}  // namespace halo
#endif
