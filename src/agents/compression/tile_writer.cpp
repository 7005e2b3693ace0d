#include "agents/compression/tile_writer.hpp"

// Highway compiles this file, and so the kernels' headers, once for each instruction set.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "agents/compression/tile_writer.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
// clang-format off
#include "agents/compression/kernels/words.hpp"
#include "agents/compression/kernels/tile.hpp"
// clang-format on
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halo::compression {

TileWriter::TileWriter(const WordTable& table, const uint32_t* to_relatives,
                       std::span<const ColumnCode> columns, [[maybe_unused]] detail::Simd most)
    : plan_{table, to_relatives}, write_(HWY_STATIC_DISPATCH(write_tile)) {
#if HWY_ARCH_X86_64
  static const int64_t supported = hwy::SupportedTargets();
  if (most >= detail::Simd::avx2 && (supported & HWY_AVX2) != 0) write_ = N_AVX2::write_tile;
  if (most >= detail::Simd::avx512 && (supported & HWY_AVX3) != 0) write_ = N_AVX3::write_tile;
#endif
  plan_.tile.resize(round_up(table.columns(), 4));
  plan_.needs_relatives.resize(plan_.tile.size() / 4);
  plan_.columns.reserve(columns.size());
  for (const ColumnCode& code : columns) {
    Column& column = plan_.columns.emplace_back(Column{code});
    if (code.predictor == Predictor::none) continue;
    if (code.predictor == Predictor::scaled) plan_.needs_relatives[(code.index - 1) / 4] = 1;
    if (code.predictor == Predictor::scaled || code.predictor == Predictor::relative)
      plan_.needs_relatives[code.index / 4] = 1;
    const std::array codes = code.code.codes();
    const auto entry = [&](size_t symbol) -> uint32_t {
      return codes[symbol] | code.code.lengths[symbol] << longest_code;
    };
    for (size_t width = 0; width < column.codes.size(); ++width)
      column.codes[width] = entry(width) | entry(32 + width) << 16;
    column.zero_code = entry(Residual::zero_symbol);
  }
}

}  // namespace halo::compression
#endif
