#include "base/heap.hpp"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "base/allocator.hpp"
#include "base/arenas.hpp"
#include "base/array.hpp"
#include "base/bytes.hpp"
#include "base/size_classes.hpp"

namespace halo {
namespace {

TEST(Heap, TakesTheSmallestHoleThatFitsAndJoinsThoseThatTouch) {
  std::vector<std::byte> range(100);
  Heap heap(range);
  std::byte* const large = heap.take(30);
  std::byte* const between = heap.take(10);
  std::byte* const small = heap.take(20);
  std::byte* const last = heap.take(40);
  EXPECT_EQ(heap.take(1), nullptr);
  heap.give_back(large, 30);
  heap.give_back(small, 20);
  EXPECT_EQ(heap.take(31), nullptr);
  EXPECT_EQ(heap.take(15), small);
  EXPECT_FALSE(heap.take_at(small + 15, 6));
  EXPECT_TRUE(heap.take_at(small + 15, 5));
  heap.give_back(small, 20);
  heap.give_back(between, 10);
  EXPECT_EQ(heap.taken_bytes(), 40);
  heap.give_back(last, 40);
  EXPECT_EQ(heap.take(100), range.data());
}

TEST(Heap, DoesNotCountItsFreeEndAsAGap) {
  std::vector<std::byte> range(100);
  Heap heap(range);
  std::byte* const first = heap.take(60);
  heap.take(10);
  EXPECT_EQ(heap.take_from_gap(1), nullptr);
  heap.give_back(first, 60);
  EXPECT_EQ(heap.gap_bytes(), 60);
  EXPECT_EQ(heap.take_from_gap(20), first);
}

TEST(Arenas, AThreadKeepsToItsOwnUnlessThatIsFullOrAnotherHasManyGaps) {
  constexpr size_t page = Arenas::page_bytes;
  Bytes range(16 * page);
  Arenas arenas(range, 2);
  void* const large = arenas.take(0, 6 * page);
  void* const small = arenas.take(0, page);
  arenas.take(0, page / 2);
  EXPECT_EQ(arenas.arena_of(arenas.take(0, page)), 1);
  arenas.give_back(small, page);
  EXPECT_EQ(arenas.arena_of(arenas.take(1, page)), 1);
  arenas.give_back(large, 6 * page);
  EXPECT_EQ(arenas.take(1, page), large);
  EXPECT_EQ(arenas.take(1, 7 * page), nullptr);
}

TEST(SizeClasses, GiveEachPartOnlyForItsOwnSizeAndHoldFewBytes) {
  SizeClasses classes;
  std::vector<size_t> sizes(2000);
  size_t parts = 0, held_bytes = 0;
  for (size_t bytes = SizeClasses::least_bytes; bytes <= SizeClasses::most_bytes; bytes += 64) {
    const size_t rounded = SizeClasses::round_up(bytes);
    ASSERT_GE(rounded, bytes);
    ASSERT_LT(rounded, bytes + bytes / 4);
    for (; classes.keep(&(sizes.at(parts) = rounded), rounded); ++parts) held_bytes += rounded;
  }
  EXPECT_LT(held_bytes, size_t{3} << 20);
  classes.empty_into([&](void* start, size_t bytes) {
    EXPECT_EQ(std::exchange(*static_cast<size_t*>(start), 0), bytes);
    held_bytes -= bytes;
  });
  EXPECT_EQ(held_bytes, 0U);
  EXPECT_EQ(classes.take(SizeClasses::least_bytes), nullptr);
}

TEST(HugePages, ClearingAnArrayLeavesZerosInItAndNowhereElse) {
  for (const size_t bytes : {size_t{100}, size_t{3} << 20, size_t{9} << 20}) {
    Bytes room(bytes + 48, std::byte{1});
    clear_for_sweeps(room.data() + 24, bytes);
    EXPECT_EQ(std::count(room.begin() + 24, room.end() - 24, std::byte{}), bytes);
    EXPECT_EQ(std::ranges::count(room, std::byte{1}), 48);
  }
}

TEST(HugePages, ArraysKeepTheirItemsAsTheyGrowAndShrinkPastEveryLimit) {
  std::vector<Array<uint32_t>> arrays(400);
  arrays[0].assign(5000, 0);  // from before the change of allocator
  use_huge_pages();
  std::mt19937 random(1);
  for (int round = 0; round < 5000; ++round) {
    const uint32_t which = random() % arrays.size();
    Array<uint32_t>& array = arrays[which];
    array.resize(random() % (round % 2000 < 1500 ? 90'000 : 600), which);
    array.trim();
    ASSERT_EQ(std::ranges::count(array, which), array.size());
  }
}

}  // namespace
}  // namespace halo
