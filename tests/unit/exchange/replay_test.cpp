// Simulated nodes are lost, and stand-ins replay them for their heirs. Every state is held to the reference.
#include <gmock/gmock.h>

#include "base/checksum.hpp"
#include "exchange/ghost_sender.hpp"
#include "nodes_with_loss.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

using namespace simulated;
using testing::HasSubstr;
using testing::IsEmpty;

void expect_same_despite_loss(const ModelPtr& model, const std::vector<State>& expected, const Shape& shape,
                              uint64_t seed) {
  std::mt19937_64 random(seed);
  const uint64_t last = expected.size() - 1, saved = random() % 3 == 0 ? 0 : random() % (last / 2 + 1);
  Loss loss{{static_cast<NodeIndex>(seed % shape.nodes)},
            saved,
            saved + 1 + random() % (last - saved),
            static_cast<uint32_t>(1 + random() % 7),
            seed % 3 == 0 ? 0 : seed};
  if (shape.nodes > 2 && random() % 2 == 0) loss.nodes.insert((seed + 1) % shape.nodes);
  SCOPED_TRACE(testing::Message() << shape.nodes << " nodes, seed " << seed << ", saved " << saved
                                  << ", lost at " << loss.step);
  NodesWithLoss nodes(model, shape, loss, last);
  nodes.replay();
  nodes.expect_states(expected);
}

class LossesInAwkwardStates : public testing::TestWithParam<medley::Case> {};

TEST_P(LossesInAwkwardStates, EqualTheReference) {
  const ModelPtr model = GetParam().load();
  const bool is_solved = GetParam().name.ends_with("sub_steps") || GetParam().name == "near_the_limit";
  ASSERT_EQ(can_be_replayed(*model), !is_solved && GetParam().name != "unbounded_moves");
  if (!can_be_replayed(*model)) return;
  const std::vector<State> expected = reference_states(model, GetParam().steps);
  const uint64_t seed = 3 * checksum(view_of(GetParam().name)) % 3000 + 3 * GTEST_FLAG_GET(random_seed);
  expect_same_despite_loss(model, expected, {.nodes = 2, .settings = {.block_agents = 60}}, seed);
  expect_same_despite_loss(model, expected, {.nodes = 5, .layout_seed = seed + 1, .audits = true}, seed + 1);
  expect_same_despite_loss(model, expected, {.nodes = 9, .threads = 2, .settings = {.block_agents = 40}},
                           seed + 2);
}

INSTANTIATE_TEST_SUITE_P(Medley, LossesInAwkwardStates, testing::ValuesIn(medley::cases()),
                         [](const auto& named) { return named.param.name; });

TEST(Losses, OfNodesWithLinksOrRareLongMovesEqualTheReference) {
  for (const std::string name : {"sprouts", "twigs", "leapers"}) {
    const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/" + name + ".so", {});
    const std::vector<State> expected = reference_states(model, 24);
    for (uint32_t seed = 1; seed <= 3; ++seed)
      expect_same_despite_loss(model, expected, {.nodes = 2 * seed, .audits = true}, seed);
  }
}

class OneLoss : public testing::Test {
 protected:
  static bool is_dealt(const FrameHeader& header) {
    return header.to_stepper > heir && header.from_stepper < first_heir_id;
  }

  static constexpr StepperId heir = first_heir_id + 100;
  ModelPtr model = medley::Case{"", {{"motion", "jump"}}}.load();
  std::vector<State> expected = reference_states(model, 12);
  NodesWithLoss nodes{model, {.nodes = 3}, {.nodes = {1}, .saved = 2, .step = 8, .stand_ins = 8}, 12};
};

TEST_F(OneLoss, GivesEachSurvivorOnlyTheHeirsFramesThatItLacksFromAKeyFrameOn) {
  std::map<StepperId, uint64_t> next_state;
  nodes.on_script = [&](Cast::Script& script) {
    for (const Testimony& testimony : script.lost[0].testimonies)
      next_state[testimony.node] = testimony.near_through + 1;
  };
  std::set<StepperId> served;
  nodes.on_frame = [&](Bytes& frame) {
    const FrameHeader header = peek_frame(frame);
    if (header.from_stepper < first_heir_id || header.to_stepper >= first_heir_id) return true;
    EXPECT_EQ(header.from_stepper, heir);
    if (header.round >= Round::far) return true;
    EXPECT_EQ(header.step, next_state[header.to_stepper]++);
    const bool is_first = served.insert(header.to_stepper).second;
    for (const Section& section : sections_of(frame, model->world.kinds.size())) {
      if (!is_first || section.type != SectionType::ghosts) continue;
      EXPECT_EQ(load<GhostSection>(section.bytes.data()).rows_before, 0);
    }
    return true;
  };
  nodes.replay();
  EXPECT_EQ(served.size(), 2);
  nodes.expect_states(expected);
}

TEST_F(OneLoss, IsNotConfirmedIfASurvivorHadOtherAgents) {
  nodes.on_script = [](Cast::Script& script) { ++script.lost[0].testimonies[1].hash; };
  nodes.replay();
  ASSERT_EQ(nodes.failures.size(), 1);
  EXPECT_THAT(nodes.failures[0].text, HasSubstr("other agents or messages than the lost node had"));
  EXPECT_EQ(nodes.hand_overs, 8);
}

TEST_F(OneLoss, WaitsForAStandInThatIsSilent) {
  nodes.on_frame = [](Bytes& frame) {
    const FrameHeader header = peek_frame(frame);
    return header.round != Round::account || header.from_stepper != heir + 2 || header.step < 5;
  };
  nodes.replay();
  EXPECT_EQ(nodes.reached[1], 4);
  for (const Stepper::Failure& failure : nodes.failures) EXPECT_THAT(failure.text, HasSubstr("was lost"));
}

/// Each of these stands for a bug in the dealer: in one step it leaves out one section for one stand-in.
class WrongDeal : public OneLoss, public testing::WithParamInterface<SectionType> {};

TEST_P(WrongDeal, IsFoundBeforeItsStepIsReportedOrAnySurvivorHearsOfIt) {
  std::optional<uint64_t> spoilt;
  nodes.on_frame = [&](Bytes& frame) {
    const FrameHeader header = peek_frame(frame);
    EXPECT_FALSE(header.from_stepper >= first_heir_id && header.to_stepper < first_heir_id);
    if (spoilt || !is_dealt(header)) return true;
    Bytes wrong = new_frame();
    for (const Section& section : sections_of(frame, model->world.kinds.size())) {
      Bytes bytes(section.bytes);
      if (section.type == GetParam() && !spoilt) {
        spoilt = header.step;
        if (section.type != SectionType::voxels) continue;
        bytes[0] ^= std::byte{1};
      }
      add_section(wrong, section.type, section.kind, bytes, section.key);
    }
    seal_frame(header, frame = std::move(wrong));
    return true;
  };
  nodes.replay();
  ASSERT_TRUE(spoilt);
  EXPECT_THAT(nodes.failures,
              testing::Contains(testing::Field(&Stepper::Failure::text, HasSubstr("did not get what"))));
  EXPECT_LT(nodes.reached[1], *spoilt);
}

INSTANTIATE_TEST_SUITE_P(Each, WrongDeal,
                         testing::Values(SectionType::ghosts, SectionType::loose_ghosts,
                                         SectionType::migrants, SectionType::agent_messages,
                                         SectionType::deposits, SectionType::voxels));

}  // namespace
}  // namespace halo
