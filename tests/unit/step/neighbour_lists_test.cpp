// What whole runs do not reach: ids that are not random, and an agent that holds many lists at once.
#include "step/neighbour_lists.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "model/load.hpp"

namespace halo {
namespace {

class OneBlock : public testing::Test {
 protected:
  static constexpr size_t agents = 600;

  /// Fills the block with agents whose ids differ in the high word only in `high_bits`.
  void enter(uint64_t high_bits) {
    std::mt19937_64 random(1);
    std::uniform_real_distribution<double> inside(2, 5);
    const Bytes record(table.format.record_bytes, std::byte{});
    while (table.size() < agents) {
      table.append(*model, 0, {random() & high_bits, random()},
                   {inside(random), inside(random), inside(random)}, record.data());
    }
    surroundings.enter(block, 0);
    lists.begin(0);
  }

  void expect_right(std::span<const detail::Sighting> list, size_t agent, double range) const {
    std::vector<Id> expected, listed;
    for (size_t other = 0; other < agents; ++other) {
      const Vec3 offset = table.position(other) - table.position(agent);
      if (other != agent && dot(offset, offset) < range * range) expected.push_back(table.ids[other]);
    }
    std::ranges::sort(expected, std::less());
    for (const detail::Sighting& seen : list) {
      listed.push_back(table.ids[seen.index]);
      ASSERT_EQ(seen.offset, table.position(seen.index) - table.position(agent));
    }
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
  for (size_t agent = 0; agent < agents; ++agent) expect_right(lists.of(agent, 0, 1), agent, 1);
}

TEST_F(OneBlock, EveryListOfAnAgentLastsThroughItsTurn) {
  enter(UINT64_MAX);
  for (size_t agent = 0; agent < agents; ++agent) {
    std::vector<std::pair<double, std::span<const detail::Sighting>>> held;
    for (size_t question = 0; question < 20; ++question) {
      const double own = question % 2 == 0 ? 0 : 1e-5 * static_cast<double>(agent);
      const double range = 1 - 0.03 * static_cast<double>(question) - own;
      held.emplace_back(range, lists.of(agent, 0, range));
    }
    for (const auto& [range, list] : held) expect_right(list, agent, range);
  }
}

}  // namespace
}  // namespace halo
