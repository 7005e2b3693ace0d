#include "lanes/kernels.hpp"

#include <bit>
#include <cstring>

#include "base/bytes.hpp"
#include "base/opaque.hpp"

// Highway compiles this file once for each instruction set.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "lanes/kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#if HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX2
HWY_BEFORE_NAMESPACE();

// Each may use those before it.
// clang-format off
#include "agents/philox_vectors.hpp"
#include "lanes/kernels/quads.hpp"
#include "lanes/kernels/fields.hpp"
#include "lanes/kernels/space.hpp"
#include "lanes/kernels/links.hpp"
#include "lanes/kernels/groups.hpp"
// clang-format on

namespace halo::on_lanes::HWY_NAMESPACE {
constexpr Kernels kernels{movers_for(std::make_index_sequence<Kernels::row_sizes>()), follow, gather,
                          load_sums, draw};
}
HWY_AFTER_NAMESPACE();
#endif

#if HWY_ONCE
namespace halo::on_lanes {

const Kernels& kernels_for([[maybe_unused]] Simd simd) {
#if HWY_ARCH_X86_64
  return simd == Simd::avx512 ? N_AVX3::kernels : N_AVX2::kernels;
#else
  static constexpr Kernels none;
  return none;
#endif
}

}  // namespace halo::on_lanes
#endif
