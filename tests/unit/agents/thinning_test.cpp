#include "agents/thinning.hpp"

#include <gtest/gtest.h>

#include <set>

#include "support/sample_state.hpp"

namespace halo {
namespace {

class Thin : public testing::Test {
 protected:
  ModelPtr model = sample::model();
  const World& world = model->world;
  Box all = model->domain.box();
  Bytes bytes = sample::chunk(world, all, 2000, 1);
  ChunkView whole = unpack(world, bytes);
};

TEST_F(Thin, KeepsWhatIsInAnySampleOnce) {
  const Box half = sample::slab(all, 0, 2);
  const Bytes thinned = thin(world, whole, {{{0, all, UINT64_MAX / 10}, {0, half, UINT64_MAX / 2}}});
  std::multiset<Id> expected;
  for (size_t index = 0; index < whole.kinds[0].count; ++index) {
    const Id id = whole.kinds[0].ids[index];
    if (rank_of(id) <= UINT64_MAX / (half.contains(whole.kinds[0].position(index)) ? 2 : 10))
      expected.insert(id);
  }
  const ChunkView kept = unpack(world, thinned);
  EXPECT_EQ(std::multiset(kept.kinds[0].ids, kept.kinds[0].ids + kept.kinds[0].count), expected);
  EXPECT_NEAR(static_cast<double>(kept.agents()), 600, 80);
  EXPECT_TRUE(kept.agent_messages.empty() && kept.grids.empty());
}

TEST_F(Thin, KeepsTheVoxelsOfCrossingPlanesWithTheirValues) {
  const Thinning planes{.voxels = {{0, {0, 3, 0}, {1, 7, 1}}, {0, {1, 0, 1}, {4, 2, 3}}}};
  const Bytes thinned = thin(world, whole, planes);
  const Bytes again = thin(world, unpack(world, thinned), planes);
  size_t voxels = 0;
  for (const GridPart& part : unpack(world, again).grids) {
    const auto [x, y, z] = part.range.low;
    for (size_t along = 0; along < part.range.count(); ++along, ++voxels) {
      EXPECT_TRUE(y == 3 || ((x + along) % 4 == 1 && y % 2 == 0 && z == 1));
      EXPECT_EQ(part.values[along], whole.grids[0].values[(z * 7 + y) * 16 + x + along]);
    }
  }
  EXPECT_EQ(voxels, 16 * 3 + 4 * 4);
}

TEST_F(Thin, FindsNothingInSamplesThatDoNotFitTheWorld) {
  const uint32_t past_the_record = world.kinds[0].bytes - 8;
  const Thinning unfit{{{2, all}, {0, all, UINT64_MAX, past_the_record}, {0, all, UINT64_MAX, UINT32_MAX}},
                       {{1}, {0, {}, {1, 0, 1}}, {0, {UINT32_MAX, 0, 0}, {UINT32_MAX, 1, 1}}}};
  EXPECT_TRUE(thin(world, whole, unfit).empty());
}

}  // namespace
}  // namespace halo
