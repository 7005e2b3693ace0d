#include "output/diff.hpp"

#include <gmock/gmock.h>

#include "agents/moves.hpp"
#include "output/spill.hpp"
#include "output/verify.hpp"
#include "unit/output/archived.hpp"

namespace halo {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Diff : public testing::Test {
 protected:
  Diff() {
    Reference reference(model, 1);
    run_case(reference, one);
    bytes = pack(model->world, reference.state());
    state = unpack(model->world, bytes);
    first.emplace(archived(scratch / "first", one, state));
  }

  void flip(const void* where) { bytes[static_cast<const std::byte*>(where) - bytes.data()] ^= std::byte{1}; }

  Difference compared(uint64_t most_rows = UINT64_MAX) {
    SavedRun second = archived(scratch / "second", one, state, 2);
    Workers workers(2);
    return compare(*first, first->state(), second, second.state(), workers, most_rows);
  }

  ScratchFolder scratch;
  medley::Case one;
  ModelPtr model = one.load();
  Bytes bytes;
  ChunkView state;
  std::optional<SavedRun> first;
};

TEST_F(Diff, TheCutDoesNotMatter) { EXPECT_EQ(compared().first, ""); }

TEST_F(Diff, NamesTheLeastIdAndItsField) {
  const Schema& schema = model->world.kinds[0];
  const AgentColumns& agents = state.kinds[0];
  for (const size_t index : {3, 8}) flip(agents.records + index * schema.bytes + schema.fields.back().offset);
  flip(state.grids[0].values);
  const Difference difference = compared();
  EXPECT_THAT(difference.counts, ElementsAre(2, 0, 1));
  EXPECT_THAT(difference.first, HasSubstr(to_string(std::min(agents.ids[3], agents.ids[8]))));
  EXPECT_THAT(difference.first, HasSubstr(": " + schema.fields.back().name));
}

TEST_F(Diff, FewDifferencesAreExactInLittleSpace) {
  const AgentColumns& agents = state.kinds[0];
  const Schema& schema = model->world.kinds[0];
  for (const size_t index : {3, 8}) flip(agents.records + index * schema.bytes + schema.fields.back().offset);
  const Difference difference = compared(/*most_rows=*/state.agents());
  EXPECT_FALSE(difference.is_estimate);
  EXPECT_THAT(difference.counts, ElementsAre(2, 0, 0));
  EXPECT_THAT(difference.first, HasSubstr(to_string(std::min(agents.ids[3], agents.ids[8]))));
}

TEST_F(Diff, ManyDifferencesAreEstimatedInLittleSpace) {
  const AgentColumns& agents = state.kinds[0];
  const Schema& schema = model->world.kinds[0];
  for (size_t index = 0; index < agents.count; ++index)
    flip(agents.records + index * schema.bytes + schema.fields.back().offset);
  const Difference difference = compared(/*most_rows=*/agents.count);
  EXPECT_TRUE(difference.is_estimate);
  EXPECT_NEAR(difference.counts[0], agents.count, 0.3 * agents.count);
  EXPECT_THAT(difference.first, HasSubstr(": " + schema.fields.back().name));
}

TEST_F(Diff, NamesAMissingAgent) {
  const Id id = state.kinds[0].ids[--state.kinds[0].count];
  EXPECT_THAT(compared().first, testing::ContainsRegex(to_string(id) + ".* is only in the first"));
}

TEST_F(Diff, NamesAMessage) {
  ASSERT_FALSE(state.agent_messages.empty());
  flip(&state.agent_messages[offsetof(AgentMessage, sequence)]);
  EXPECT_THAT(compared().first,
              HasSubstr("a message to id_" + to_string(load<AgentMessage>(state.agent_messages.data()).to)));
}

TEST_F(Diff, NamesAVoxel) {
  flip(state.grids[0].values + 1);
  EXPECT_THAT(compared().first, HasSubstr("voxel (1, 0, 0) of " + model->world.grids[0].name + ": value is"));
}

TEST_F(Diff, VerifyRecomputesTheDigest) {
  Manifest claimed = first->state();
  EXPECT_TRUE(verify_state(*first, claimed, 1).problems.empty());
  EXPECT_THAT(verify_state(*first, claimed, 2).problems, ElementsAre(HasSubstr("1 of 2")));
  ++claimed.digest.low;
  EXPECT_FALSE(verify_state(*first, claimed, 1).intact);
  EXPECT_THROW(write_archive(*first, claimed, scratch / "copy"), Corrupt);
  EXPECT_FALSE(is_archive(scratch / "copy"));
}

TEST(Spill, GroupsByKeyAcrossFiles) {
  struct Item {
    Id key;
  };
  Spill<Item> spill(3000, 4096);
  for (uint64_t index = 0; index < 3000; ++index) spill.add({{0, index % 1000}});
  std::vector<size_t> sizes;
  Workers workers(2);
  spill.for_each_key(workers, [&](std::span<const Item> items) { sizes.push_back(items.size()); });
  EXPECT_EQ(sizes, std::vector<size_t>(1000, 3));
}

}  // namespace
}  // namespace halo
