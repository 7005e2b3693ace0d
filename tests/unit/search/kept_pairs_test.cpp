#include <gtest/gtest.h>

#include <set>

#include "toy_world.hpp"

namespace halo {
namespace {

TEST(KeptPairs, ComeOnceEachAndNoLaterThanTheFirstOfTheirPages) {
  std::mt19937 random(5);
  const std::vector<uint32_t> own_pages{9, 2, 3, 17, 0, 11, 4};
  SlotMap<detail::ExactSum> pages;
  pages.reset(20 * page_slots);
  for (const uint32_t page : own_pages) pages.cover(page * page_slots);
  std::vector<uint32_t> selves, others;
  std::multiset<std::pair<uint32_t, uint32_t>> listed;
  while (listed.size() < 3000) {
    selves.push_back(random() % (20 * page_slots));
    others.push_back(random() % (20 * page_slots));
    listed.emplace(selves.back(), others.back());
  }

  for (const auto& [pages_in_tile, tiles] : {std::pair(1, 7), {2, 4}, {4, 2}, {8, 1}}) {
    const KeptPairs kept({{{selves, pages}, {others, pages}}}, pages_in_tile, sizeof(FixedPoint));
    ASSERT_EQ(kept.tiles(), tiles);
    std::multiset<std::pair<uint32_t, uint32_t>> given;
    for (size_t index = 0; index < kept.tiles(); ++index) {
      const KeptPairs::Tile tile = kept.tile(index);
      for (size_t pair = 0; pair < tile.ends[0].size(); ++pair)
        given.emplace(tile.ends[0][pair], tile.ends[1][pair]);
      for (size_t end = 0; end < 2; ++end) {
        std::set<uint32_t> lines;
        for (const uint32_t slot : tile.outside[end]) lines.insert(slot / 4);
        for (const uint32_t slot : tile.ends[end]) {
          const uint32_t first = slot / page_slots * page_slots;
          if (std::ranges::count(own_pages, slot / page_slots) != 0) {
            ASSERT_LT(index, kept.first_tile_after(first));
          }
          if (std::ranges::count(tile.pages, first) == 0 && pages.page_of(slot) != 0) {
            ASSERT_TRUE(lines.contains(slot / 4));
          }
        }
      }
    }
    EXPECT_EQ(given, listed);
    EXPECT_EQ(kept.first_tile_after(5 * page_slots), 0);
  }
}

// An audited search has tiles of one page, and is checked against a plain one. The other has the usual tiles.
TEST(KeptPairs, GiveTheSumsOfAnAuditedSearchWhicheverPagesAsk) {
  const Model model = toy_model({40, 24, 24}, Wall::periodic, 16);
  const auto all_sums = [&](bool audits) {
    const SearchRules rules(model, Simd::avx512, audits);
    ToyWorld world(rules, {2, 1, 1});
    std::mt19937_64 random(2);
    const auto uniform = [&] { return std::uniform_real_distribution()(random); };
    const auto add_agent = [&] {
      world.agents.push_back(
          {0, {random(), random()}, {40 * uniform(), 24 * uniform(), 24 * uniform()}, {0.3F}});
    };
    while (world.agents.size() < 10'000) add_agent();
    std::vector<std::array<int64_t, 4>> sums;
    for (int step = 0; step < 3; ++step) {
      world.show({step == 0, step == 0});
      for (ToyWorld::Block& block : world.blocks) {
        world.step(block, [&](uint32_t, const PageSlots& page) {
          for (uint32_t sum = 0; sum < 2; ++sum) {
            if (uniform() < 0.4 * step) continue;
            page.for_each([&, got = world.search.pair_sums(sum)](uint32_t i) {
              sums.push_back({got[i].x, got[i].y, got[i].z, got[i].terms});
            });
          }
        });
        EXPECT_GE(block.kept.pairs.begin()->second.tiles(), 3);
      }
      for (ToyWorld::Agent& agent : world.agents) {
        agent.position.x += uniform() < 0.02 ? 0.3 : 0.02 * uniform();
        agent.is_dead = uniform() < 0.01;
      }
      for (int birth = 0; birth < 150; ++birth) add_agent();
    }
    return sums;
  };
  const std::vector expected = all_sums(true);
  EXPECT_GT(std::ranges::count_if(expected, [](const auto& sum) { return sum[3] != 0; }), 5000);
  EXPECT_TRUE(all_sums(false) == expected);
}

}  // namespace
}  // namespace halo
