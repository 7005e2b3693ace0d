// The kernels that serve a group, with each instruction set, against plain loops.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <memory>
#include <random>

#include "lanes/kernels.hpp"

namespace halo::on_lanes {
namespace {

class EachSet : public testing::TestWithParam<Simd> {
 protected:
  void SetUp() override {
    if (GetParam() > detail::widest_simd()) GTEST_SKIP() << "this processor lacks these instructions";
  }
};

TEST_P(EachSet, GivesEachLaneThePhiloxWordsOfItsId) {
  std::mt19937_64 random(3);
  for (const uint64_t key : {uint64_t{0}, uint64_t{UINT32_MAX}, UINT64_MAX, random(), random()}) {
    std::array<Id, width> ids;
    for (Id& id : ids) id = {random(), random()};
    std::array<Cell, 4> cells{};
    kernels_for(GetParam()).draw(ids.data(), key, cells.data());
    for (size_t lane = 0; lane < width; ++lane) {
      const auto word = [&](size_t i) { return cells[i].words[lane]; };
      ASSERT_EQ((std::array{word(0), word(1), word(2), word(3)}), detail::philox(ids[lane], key));
    }
  }
}

class StoredGroup : public EachSet {
 protected:
  static constexpr uint32_t hot_words = 40, first_cell = detail::lanes::own::fields;
  static constexpr size_t hot_bytes = hot_words * sizeof(Cell);

  void SetUp() override {
    EachSet::SetUp();
    hot = static_cast<Cell*>(
        mmap(nullptr, hot_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    ASSERT_NE(hot, MAP_FAILED);
    for (size_t word = 0; word < hot_words; ++word) {
      for (uint32_t& value : hot[word].words) value = static_cast<uint32_t>(random());
      cells[first_cell + word] = hot[word];
    }
    // Word 24 lies between the runs.
    moves.out.hot = {{0, first_cell, on_lanes::Run::longest}, {25, first_cell + 25, hot_words - 25}};
  }
  void TearDown() override {
    if (hot != nullptr) munmap(hot, hot_bytes);
  }

  bool store(Bits kept, bool skips_unchanged_lines) {
    const detail::Crowd before{.visible = visible[0].data()};
    const SlotRange slots{
        0, width, before, {.visible = visible[1].data(), .hot = reinterpret_cast<uint32_t*>(hot)}};
    const BatchTransfer batch{.moves = &moves,
                              .now = slots,
                              .next = slots,
                              .outcomes = outcomes.get(),
                              .visible_bytes = 4,
                              .hot_words = hot_words,
                              .skips_unchanged_lines = skips_unchanged_lines};
    return kernels_for(GetParam()).movers_for(4).store(batch, 0, all_lanes, kept, cells.data());
  }

  std::mt19937 random{11};
  Cell* hot = nullptr;
  std::vector<Cell> cells = std::vector<Cell>(first_cell + hot_words);
  Transfer moves;
  std::array<std::array<std::byte, 4 * detail::batch_agents>, 2> visible{};
  std::unique_ptr<detail::Outcomes> outcomes = std::make_unique<detail::Outcomes>();
};

TEST_P(StoredGroup, HoldsEveryChangedBitOfTheLanesThatAreKept) {
  for (size_t round = 0; round < 400; ++round) {
    const Bits kept = round % 4 == 3 ? random() & all_lanes : all_lanes;
    std::vector<Cell> expected(hot, hot + hot_words);
    for (size_t word = 0; word < hot_words; ++word) {
      Cell& cell = cells[first_cell + word] = hot[word];
      if (random() % 3 == 0) continue;
      const size_t lane = random() % width;
      cell.words[lane] ^= uint32_t{1} << random() % 32;
      if (word != 24 && (kept >> lane & 1) != 0) expected[word].words[lane] = cell.words[lane];
    }
    store(kept, round % 3 != 0);
    for (size_t word = 0; word < hot_words; ++word) ASSERT_EQ(hot[word].words, expected[word].words) << word;
  }
}

TEST_P(StoredGroup, WritesNoLineThatIsUnchanged) {
  ASSERT_EQ(mprotect(hot, hot_bytes, PROT_READ), 0);
  EXPECT_TRUE(store(all_lanes, true));
}

TEST_P(StoredGroup, TellsWhetherComparingHasSparedALine) {
  for (const size_t unchanged : {0, 23, 24, 39}) {
    for (size_t word = 0; word < hot_words; ++word)
      cells[first_cell + word].words[word % width] += word != unchanged ? 1 : 0;
    EXPECT_EQ(store(all_lanes, true), unchanged != 24) << unchanged;
  }
  EXPECT_FALSE(store(all_lanes, false));
}

INSTANTIATE_TEST_SUITE_P(Kernels, EachSet, testing::Values(Simd::avx2, Simd::avx512));
INSTANTIATE_TEST_SUITE_P(Movers, StoredGroup, testing::Values(Simd::avx2, Simd::avx512));

}  // namespace
}  // namespace halo::on_lanes
