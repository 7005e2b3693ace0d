// What whole runs do not reach: ids that are not random, and an agent that holds many lists at once.
#include "step/neighbour_lists.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "model/load.hpp"

namespace halo {
namespace {

using detail::Order;

class OneBlock : public testing::Test {
 protected:
  static constexpr size_t agents = 600;

  /// Fills the block with agents whose ids differ in the high word only in `high_bits`.
  void enter(uint64_t high_bits) {
    std::mt19937_64 random(1);
    std::uniform_real_distribution<double> inside(2, 5);
    const Bytes record(table.format.record_bytes, std::byte{});
    while (table.size() < agents) {
      table.append({random() & high_bits, random()}, {inside(random), inside(random), inside(random)},
                   record.data());
    }
    surroundings.enter(block, {}, 0);
    lists.begin(0);
  }

  void expect_right(const detail::NeighbourList& list, size_t agent, double range,
                    Order order = Order::by_id) const {
    std::vector<Id> expected, listed;
    for (size_t other = 0; other < agents; ++other) {
      const Vec3 offset = table.position(other) - table.position(agent);
      if (other != agent && dot(offset, offset) < range * range) expected.push_back(table.ids[other]);
    }
    std::ranges::sort(expected, std::less());
    for (const uint32_t index : list.indices) {
      listed.push_back(list.crowd->ids[index]);
      ASSERT_EQ(list.points[index].vector(), table.position(index));
    }
    if (order == Order::any) std::ranges::sort(listed, std::less());
    ASSERT_EQ(listed, expected) << "agent " << agent << ", range " << range;
  }

  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/models/spheres.so", {{"side", "18"}});
  const Kernels kernels = kernels_for(Simd::avx512);
  Block block{*model, {{1, 1, 1}, {6, 6, 6}}, 0};
  AgentTable& table = block.kinds[0].agents;
  Surroundings surroundings{*model, kernels};
  NeighbourLists lists{model->domain, kernels, surroundings};
};

TEST_F(OneBlock, ListsAreInOrderOfIdsThatAllBeginAlike) {
  enter(3);
  for (size_t agent = 0; agent < agents; ++agent) expect_right(lists.of(agent, 0, 1, Order::by_id), agent, 1);
}

TEST_F(OneBlock, ListsAreInOrderOfIdsOfWhichSomeBeginAlike) {
  enter(0xfff0'0000'0000'0001);
  for (size_t agent = 0; agent < agents; ++agent)
    expect_right(lists.of(agent, 0, 0.4, Order::by_id), agent, 0.4);
}

TEST_F(OneBlock, AgentsMayAskOftenOrSeldomAndForTheOrderOrNot) {
  enter(UINT64_MAX);
  std::mt19937_64 random(2);
  for (size_t agent = 0; agent < agents; ++agent) {
    const size_t phase = agent / 100;
    if (phase == 4 && random() % 8 != 0) continue;
    const detail::NeighbourList unsorted = lists.of(agent, 0, 0.7, Order::any);
    if (phase % 2 == 1 || random() % 5 == 0) expect_right(lists.of(agent, 0, 0.7, Order::by_id), agent, 0.7);
    expect_right(unsorted, agent, 0.7, Order::any);
  }
}

TEST(ColoniesAmongStrays, ASearchFindsEveryPairAndFewOthers) {
  std::mt19937_64 random(4);
  const auto in_cube = [&](Vec3 low, double side) {
    std::uniform_real_distribution<double> along(0, side);
    return Point{low.x + along(random), low.y + along(random), low.z + along(random)};
  };
  std::vector<Point> points;
  for (const Vec3 corner : {Vec3{}, Vec3{7000, 31, 4444}, Vec3{9000, 9000, 12}}) {
    for (int cell = 0; cell < 1000; ++cell) points.push_back(in_cube(corner, 9));
  }
  for (int stray = 0; stray < 100; ++stray) points.push_back(in_cube({}, 1e4));
  const auto are_near = [&](size_t a, size_t b) {
    return length(points[a].vector() - points[b].vector()) < 1;
  };
  size_t pairs = 0;
  for (size_t a = 0; a < points.size(); ++a) {
    for (size_t b = 0; b < a; ++b) pairs += are_near(a, b) ? 1 : 0;
  }

  const Window window{{5e3, 5e3, 5e3}, {5001, 5001, 5001}, {INFINITY, INFINITY, INFINITY}};
  for (const Simd simd : {Simd::scalar, Simd::avx2, Simd::avx512}) {
    const Kernels kernels = kernels_for(simd);
    CellIndex index;
    index.build(window, points, points.size(), 1, CellIndex::cell_side(window, points.size(), 1, kernels),
                kernels);
    std::vector<uint32_t> seekers(index.room_to_search(1000)), found(seekers.size());
    size_t tested = 0, near = 0;
    for (size_t next = 0; next < points.size();) {
      Candidates candidates{seekers.data(), found.data()};
      next = kernels.search_within(index.view(1), index.members(), next, 1000, candidates);
      tested += candidates.count;
      for (size_t i = 0; i < candidates.count; ++i) near += are_near(seekers[i], found[i]) ? 1 : 0;
    }
    EXPECT_EQ(near, pairs);
    EXPECT_LT(tested, 6 * pairs);
  }
}

TEST(SortLists, SortsListsOfEveryLengthWithEveryInstructionSet) {
  std::mt19937 random(3);
  for (const Simd simd : {Simd::scalar, Simd::avx2, Simd::avx512}) {
    for (const uint32_t longest : {10, 300}) {
      std::vector<uint32_t> starts{5};
      for (uint32_t list = 0; list < 1000; ++list) starts.push_back(starts.back() + list * 7 % (longest + 1));
      std::vector<uint32_t> entries(starts.back() + CellView::overrun), sorted(entries.size());
      for (uint32_t i = 0; i < entries.size(); ++i)
        entries[i] = static_cast<uint32_t>(random()) << 9 | i % 512;
      kernels_for(simd).sort_lists({starts.size() - 1, starts.data(), entries.data()}, sorted.data());
      for (size_t list = 0; list + 1 < starts.size(); ++list) {
        std::sort(&entries[starts[list]], &entries[starts[list + 1]]);
        ASSERT_TRUE(std::equal(&entries[starts[list]], &entries[starts[list + 1]], &sorted[starts[list]]))
            << list;
      }
    }
  }
}

TEST_F(OneBlock, EveryListOfAnAgentLastsThroughItsTurn) {
  enter(UINT64_MAX);
  for (size_t agent = 0; agent < agents; ++agent) {
    std::vector<std::pair<double, detail::NeighbourList>> held;
    for (size_t question = 0; question < 20; ++question) {
      const double own = question % 2 == 0 ? 0 : 1e-5 * static_cast<double>(agent);
      const double range = 1 - 0.03 * static_cast<double>(question) - own;
      held.emplace_back(range, lists.of(agent, 0, range, Order::by_id));
    }
    for (const auto& [range, list] : held) expect_right(list, agent, range);
  }
}

}  // namespace
}  // namespace halo
