#include "exchange/codec/strip.hpp"

#include <bit>

#include "agents/compression/bit_stream.hpp"

// Highway compiles this file, and so the kernels' headers, once for each instruction set.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exchange/codec/strip.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();

// Each may use those before it.
// clang-format off
#include "agents/compression/kernels/words.hpp"
#include "exchange/codec/kernels/numbers.hpp"
#include "exchange/codec/kernels/columns.hpp"
#include "exchange/codec/kernels/rows.hpp"
// clang-format on

namespace halo::codec::HWY_NAMESPACE {

HWY_INLINE void prefetch_trends(const Strip& strip) {
  for (const Trend& trend : strip.trends) {
    for (const uint32_t* part : {trend.change, trend.acceleration})
      detail::prefetch(part, 0, part != nullptr ? strip.slots.size() * sizeof *part : 0);
  }
}

inline std::byte* encode_strip(const Strip& strip, std::byte* out) {
  prefetch_trends(strip);
  Changes changes;
  const StripBits changed = subtract_rows(strip, changes);
  std::byte* const forms = out++;
  *forms = {};
  for (size_t column = 0; column < strip.columns; ++column) {
    const Trend& trend = strip.trends[column];
    if (changed[column] == 0 && trend.change == nullptr) continue;
    *forms |= static_cast<std::byte>(put_column(changes[column], strip.slots.size(), trend, out))
              << 2 * column;
  }
  return out;
}

inline StripBits decode_strip(const Strip& strip, const std::byte*& in) {
  static constexpr Numbers zeros{};
  prefetch_trends(strip);
  Changes changes;
  std::array<const uint32_t*, strip_columns> columns{};
  columns.fill(zeros.data());
  const auto forms = static_cast<uint32_t>(*in++);
  if (forms >> 2 * strip.columns != 0) throw Corrupt("ghosts have a column that does not exist");
  for (size_t column = 0; column < strip.columns; ++column) {
    const auto form = static_cast<ColumnForm>(forms >> 2 * column & 3);
    const Trend& trend = strip.trends[column];
    if (form == ColumnForm::zeros && trend.change == nullptr) continue;
    take_column(form, in, strip.slots.size(), trend, changes[column]);
    columns[column] = changes[column].data();
  }
  return add_to_rows(strip, columns);
}

inline StripCoder strip_coder() { return {encode_strip, decode_strip}; }

}  // namespace halo::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halo::codec {

StripCoder strip_coder_for([[maybe_unused]] detail::Simd most) {
#if HWY_ARCH_X86_64
  const int64_t supported = hwy::SupportedTargets();
  if (most >= detail::Simd::avx512 && (supported & HWY_AVX3) != 0) return N_AVX3::strip_coder();
  if (most >= detail::Simd::avx2 && (supported & HWY_AVX2) != 0) return N_AVX2::strip_coder();
#endif
  return HWY_STATIC_DISPATCH(strip_coder)();
}

}  // namespace halo::codec
#endif
