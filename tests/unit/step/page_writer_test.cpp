#include "step/page_writer.hpp"

#include <gtest/gtest.h>

#include <random>

#include "step/simd.hpp"

namespace halo {
namespace {

void expect_pages_to_arrive(Simd simd, size_t position_bytes, size_t visible_bytes, size_t advances) {
  constexpr size_t slots = size_t{5} * page_slots;
  constexpr Slot untouched = 2 * page_slots;
  using Line = PageWriter::Line;
  std::vector<Line> positions(slots * position_bytes / sizeof(Line)),
      visible(slots * visible_bytes / sizeof(Line) + 1);
  const SlotColumns columns{nullptr, positions[0].data(), visible[0].data(), position_bytes, visible_bytes};
  const auto rows = [](const SlotColumns& of, Slot first, size_t count) {
    return std::array{std::span(of.position_at(first), count * of.position_bytes),
                      std::span(of.visible_at(first), count * of.visible_bytes)};
  };
  const std::array<std::pair<Slot, size_t>, 4> pages{
      {{3 * page_slots, page_slots}, {page_slots, page_slots}, {4 * page_slots, page_slots}, {0, 37}}};
  std::mt19937 written(1), expected(1);
  Array<Line> buffers;
  {
    PageWriter writer(columns, step_kernels_for(simd).stream, buffers);
    for (const auto& [first, count] : pages) {
      const std::byte* const announced = writer.next_visible(first);
      const SlotColumns page = writer.begin_page(first, count);
      EXPECT_EQ(page.visible_at(first), announced);
      for (const std::span bytes : rows(page, first, count))
        std::ranges::generate(bytes, [&] { return static_cast<std::byte>(written()); });
      for (size_t turn = 0; turn < advances; ++turn) WriteBehind::of_this_thread().advance();
    }
  }
  for (const auto& [first, count] : pages) {
    for (const std::span bytes : rows(columns, first, count)) {
      for (const std::byte byte : bytes) ASSERT_EQ(byte, static_cast<std::byte>(expected()));
    }
  }
  for (const std::span bytes : rows(columns, untouched, page_slots))
    EXPECT_EQ(std::ranges::count(bytes, std::byte{}), std::ssize(bytes));
}

TEST(PageWriter, EveryPageArrivesWholeHoweverOftenItsCopiesAreAdvanced) {
  for (const Simd simd : {Simd::scalar, Simd::avx2, Simd::avx512}) {
    for (const size_t advances : {0, 5, 40}) {
      expect_pages_to_arrive(simd, sizeof(detail::FixedPoint), 48, advances);
      expect_pages_to_arrive(simd, sizeof(detail::FixedPoint), 0, advances);
      expect_pages_to_arrive(simd, sizeof(detail::Point), 3, advances);
    }
  }
}

}  // namespace
}  // namespace halo
