// Steppers on simulated nodes, with no coordinator, held to the reference at every step.
#include "exchange/stepper.hpp"

#include <gmock/gmock.h>

#include "exchange/frame.hpp"
#include "simulated_nodes.hpp"
#include "step/rows.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

using namespace simulated;
using testing::HasSubstr;

void expect_same(const ModelPtr& model, const std::vector<State>& expected, const Shape& shape) {
  SCOPED_TRACE(testing::Message() << shape.nodes << " nodes, " << shape.threads << " threads, layout "
                                  << shape.layout_seed << ", blocks of " << shape.settings.block_agents);
  Nodes nodes(model, shape);
  nodes.run(expected.size() - 1);
  for (const Stepper::Failure& failure : nodes.failures) FAIL() << failure.text;
  for (uint64_t step = 0; step < expected.size(); ++step) {
    ASSERT_EQ(nodes.states[step].text(), expected[step].text()) << "state " << step;
  }
}

class AwkwardStates : public testing::TestWithParam<medley::Case> {
 protected:
  ModelPtr model = GetParam().load();
  std::vector<State> expected = reference_states(model, GetParam().steps);
};

TEST_P(AwkwardStates, EqualTheReferenceOnOneNode) {
  expect_same(model, expected, {});
  expect_same(model, expected, {.threads = 3, .settings = {.block_agents = 40, .simd = Simd::avx2}});
  expect_same(model, expected, {.threads = 32, .settings = {.block_agents = 300, .simd = Simd::scalar}});
}

TEST_P(AwkwardStates, EqualTheReferenceOnEqualBoxes) {
  expect_same(model, expected, {.nodes = 2, .settings = {.codec = HaloCodec::raw}});
  expect_same(model, expected,
              {.nodes = 8, .threads = 2, .settings = {.codec = HaloCodec::delta, .block_agents = 60}});
  expect_same(model, expected, {.nodes = 37});
}

TEST_P(AwkwardStates, EqualTheReferenceWhileRandomLayoutsChange) {
  expect_same(model, expected, {.nodes = 3, .layout_seed = 100, .steps_per_layout = 1});
  expect_same(model, expected,
              {.nodes = 13,
               .settings = {.block_agents = 30},
               .layout_seed = 200,
               .steps_per_layout = 3,
               .audits = true});
}

TEST_P(AwkwardStates, EqualTheReferenceWhileFacesMoveALittle) {
  expect_same(model, expected,
              {.nodes = 4, .settings = {.block_agents = 40}, .steps_per_layout = 2, .unevenness = 0.3});
}

TEST_P(AwkwardStates, EqualTheReferenceWheneverKindsAreSorted) {
  expect_same(model, expected,
              {.threads = 3, .settings = {.block_agents = 40, .testing = {.sort_seed = 9}}, .audits = true});
  expect_same(model, expected,
              {.nodes = 4,
               .settings = {.block_agents = 60, .testing = {.sort_seed = 18}},
               .steps_per_layout = 5,
               .unevenness = 0.3,
               .audits = true});
}

TEST_P(AwkwardStates, GoOnFromASnapshotOnOtherNodes) {
  const uint64_t last = expected.size() - 1;
  Nodes before(model, {.nodes = 4, .layout_seed = 300});
  before.run(last / 2);
  Nodes after(model, {.nodes = 5, .layout_seed = 400});
  after.run(last, last / 2, before.saved[last / 2]);
  EXPECT_EQ(after.states[last].text(), expected[last].text());
}

INSTANTIATE_TEST_SUITE_P(Medley, AwkwardStates, testing::ValuesIn(medley::cases()),
                         testing::PrintToStringParamName());

TEST(Stepper, RulesThatLookFartherThanUsualEqualTheReference) {
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/myopic.so", {});
  const std::vector<State> expected = reference_states(model, 14);
  expect_same(model, expected, {});
  expect_same(model, expected, {.threads = 3, .settings = {.block_agents = 100, .simd = Simd::scalar}});
  expect_same(model, expected,
              {.nodes = 5, .settings = {.simd = Simd::avx2}, .layout_seed = 500, .audits = true});
}

TEST(Stepper, SubstancesEqualTheReference) {
  for (const char* every : {"1", "2"}) {
    const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/culture.so", {{"every", every}});
    const std::vector<State> expected = reference_states(model, 8);
    expect_same(model, expected, {.threads = 3, .settings = {.block_agents = 40, .simd = Simd::scalar}});
    expect_same(model, expected, {.nodes = 19, .steps_per_layout = 2, .unevenness = 0.3});
    expect_same(model, expected, {.nodes = 5, .layout_seed = 600, .steps_per_layout = 1});
    Nodes before(model, {.nodes = 4, .layout_seed = 300});
    before.run(5);
    Nodes after(model, {.nodes = 3});
    after.run(8, 5, before.saved[5]);
    EXPECT_EQ(after.states[8].text(), expected[8].text());
  }
}

TEST(Stepper, AgentsThatTakeEachOthersSlotsEqualTheReference) {
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/models/epidemic.so", {});
  const std::vector<State> expected = reference_states(model, 60);
  expect_same(model, expected, {.threads = 3, .settings = {.block_agents = 300}, .audits = true});
  expect_same(model, expected, {.nodes = 3, .steps_per_layout = 7, .unevenness = 0.3, .audits = true});
}

TEST(Stepper, ThreadsWithSeveralHomesEqualTheReference) {
  const ModelPtr model = medley::Case{"", {}}.load();
  constexpr int no_core = CPU_SETSIZE - 1;  // so that no thread is really confined
  expect_same(model, reference_states(model, 12),
              {.nodes = 2,
               .threads = 4,
               .settings = {.block_agents = 40, .testing = {.sort_seed = 9}},
               .steps_per_layout = 3,
               .unevenness = 0.3,
               .audits = true,
               .cores_by_numa_node = {{no_core}, {no_core}}});
}

ModelPtr small_spheres() {
  return load_model(HALO_BUILD_DIR "/lib/halo/models/spheres.so", {{"side", "48"}});
}

TEST(Stepper, RegionsWithAShellAndAnInteriorEqualTheReference) {
  const ModelPtr model = small_spheres();
  const std::vector<State> expected = reference_states(model, 18);
  expect_same(model, expected, {.nodes = 8, .settings = {.block_agents = 1000}});
  expect_same(model, expected,
              {.nodes = 8, .settings = {.block_agents = 500}, .steps_per_layout = 5, .unevenness = 0.1});
}

/// A long, thin world, whose two halves are many blocks deep.
ModelPtr ribbon(Settings settings = {}) {
  settings.insert({{"x", "160"}, {"y", "4"}, {"z", "3"}, {"density", "1"}, {"wall_x", "periodic"}});
  return medley::Case{"", settings}.load();
}

TEST(Stepper, BlocksAtDifferentStepsEqualTheReference) {
  for (const Settings& settings : {Settings{}, Settings{{"turnover", "0.4"}}, Settings{{"grids", "false"}},
                                   Settings{{"voxel", "1.3"}, {"fixed_point_bits", "20"}}}) {
    const ModelPtr model = ribbon(settings);
    const std::vector<State> expected = reference_states(model, 40);
    for (const uint64_t steps_per_layout : {0, 7}) {
      Nodes nodes(model, {.nodes = 2,
                          .settings = {.block_agents = 30},
                          .steps_per_layout = steps_per_layout,
                          .unevenness = 0.4});
      nodes.machines[1]->faults.compute_slowdown = 3;
      nodes.run(40);
      EXPECT_GE(nodes.widest_spread, 5U);
      for (uint64_t step = 0; step <= 40; ++step)
        ASSERT_EQ(nodes.states[step].text(), expected[step].text()) << step;
    }
  }
}

TEST(Stepper, TheInsideGoesAheadWhileAFrameIsMissing) {
  Nodes nodes(ribbon(), {.nodes = 2, .settings = {.block_agents = 30}});
  nodes.on_frame = [](Bytes& frame) { return peek_frame(frame).step < 3 || peek_frame(frame).sender == 0; };
  nodes.run(40);
  EXPECT_EQ(nodes.reached[0], 2);
  EXPECT_GE(nodes.furthest[0], 7U);
}

TEST(Stepper, BlocksWaitForTheirSnapshotsToBeFreed) {
  const ModelPtr model = ribbon();
  Nodes unbounded(model, {.nodes = 2, .settings = {.block_agents = 30}});
  Nodes bounded(model, {.nodes = 2, .settings = {.block_agents = 30, .snapshot_bytes = 1}});
  unbounded.run(6);
  bounded.run(6);
  EXPECT_EQ(bounded.states[6].text(), unbounded.states[6].text());
  EXPECT_LT(4 * bounded.most_unfreed, unbounded.most_unfreed);
}

TEST(Stepper, TheSolversGridsAreCapturedAFewPartsAtATime) {
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/oxygen.so", {{"side", "2000"}});
  const size_t grid_bytes = size_t{100} * 100 * 100 * sizeof(double);
  Nodes nodes(model, {.settings = {.snapshot_bytes = 1}});
  nodes.run(1);
  EXPECT_EQ(nodes.reached[0], 1);
  EXPECT_LT(nodes.most_unfreed, grid_bytes / 2);
}

ModelPtr leapers(const Settings& settings) {
  return load_model(HALO_BUILD_DIR "/lib/halo/test_models/leapers.so", settings);
}

TEST(Stepper, LongMovesOfOneKindInSomeStepsEqualTheReference) {
  for (const char* leap : {"20", "0"}) {
    for (const char* talks : {"true", "false"}) {
      const ModelPtr model = leapers({{"leap", leap}, {"talks", talks}});
      const std::vector<State> expected = reference_states(model, 14);
      expect_same(model, expected, {.threads = 3, .settings = {.block_agents = 40}});
      expect_same(model, expected,
                  {.nodes = 4,
                   .settings = {.block_agents = 40},
                   .steps_per_layout = 3,
                   .unevenness = 0.5,
                   .audits = true});
      expect_same(model, expected, {.nodes = 40, .threads = 2, .layout_seed = 600, .steps_per_layout = 1});
    }
  }
}

TEST(Stepper, AMistakeIsToldOnlyOnceAllEarlierStatesHaveBeen) {
  Nodes nodes(leapers({{"cheats_in", "14"}}), {.nodes = 2, .settings = {.block_agents = 20}});
  nodes.machines[1]->faults.compute_slowdown = 20;
  nodes.run(30);
  ASSERT_FALSE(nodes.failures.empty());
  EXPECT_THAT(nodes.failures[0].text,
              testing::AllOf(HasSubstr("step 15:"), HasSubstr("longest_move is 0.4")));
  EXPECT_EQ(nodes.states[14].text(), reference_states(leapers({}), 14)[14].text());
  EXPECT_EQ(nodes.reached[0], 14);
  EXPECT_EQ(nodes.reached[1], 14);
}

TEST(Stepper, DeltasShrinkTheHaloAndChangeNothing) {
  Nodes raw(small_spheres(), {.nodes = 2, .settings = {.codec = HaloCodec::raw}});
  Nodes delta(small_spheres(), {.nodes = 2, .settings = {.codec = HaloCodec::delta}});
  raw.run(10);
  delta.run(10);
  EXPECT_EQ(raw.states[10].text(), delta.states[10].text());
  EXPECT_GT(raw.halo_bytes, 16 * raw.ghosts);
  EXPECT_LT(2 * delta.halo_bytes, raw.halo_bytes);
}

TEST(Stepper, StallsRatherThanStepOnAMissingFrame) {
  Nodes nodes(small_spheres(), {.nodes = 2});
  nodes.on_frame = [](Bytes& frame) { return peek_frame(frame).step < 3 || peek_frame(frame).sender == 0; };
  nodes.run(8);
  EXPECT_EQ(nodes.reached[0], 2);
  EXPECT_THAT(nodes.steppers[0]->waiting_for(), testing::ElementsAre(1));
  EXPECT_LE(nodes.reached[1], 3);
  EXPECT_EQ(nodes.furthest[0], 2);
  EXPECT_LE(nodes.furthest[1], 3);
}

/// News travels at least a radius in each step.
TEST(Stepper, NoBlockThatAMissingFrameCanConcernGoesAhead) {
  const ModelPtr model = ribbon();
  Nodes nodes(model, {.nodes = 2, .settings = {.block_agents = 30}});
  nodes.on_frame = [](Bytes& frame) { return peek_frame(frame).step < 3 || peek_frame(frame).sender == 0; };
  nodes.run(40);
  const Box region = equal_boxes(model->domain, 2).region(0);
  size_t ahead = 0;
  for (uint64_t step = 3; step <= 40; ++step) {
    for (const Bytes& chunk : nodes.saved[step]) {
      for (const AgentColumns& agents : unpack(model->world, chunk).kinds) {
        for (const double x : std::span(agents.x, agents.count)) {
          if (x >= region.high.x) continue;
          ++ahead;
          ASSERT_GE(std::min(x - region.low.x, region.high.x - x),
                    static_cast<double>(step - 2) * model->domain.radius())
              << step;
        }
      }
    }
  }
  EXPECT_GT(ahead, 0);
}

TEST(Stepper, NoticesThatAFrameWasLost) {
  Nodes nodes(small_spheres(), {.nodes = 2});
  nodes.on_frame = [](Bytes& frame) { return peek_frame(frame).step != 3 || peek_frame(frame).sender == 0; };
  nodes.run(8);
  ASSERT_EQ(nodes.failures.size(), 1);
  EXPECT_THAT(nodes.failures[0].text, HasSubstr("lost"));
}

TEST(Stepper, RefusesADamagedFrame) {
  Nodes nodes(small_spheres(), {.nodes = 2});
  nodes.on_frame = [](Bytes& frame) {
    if (peek_frame(frame).step == 2) frame[frame.size() / 2] ^= std::byte{1};
    return true;
  };
  nodes.run(8);
  ASSERT_FALSE(nodes.failures.empty());
  EXPECT_EQ(nodes.failures[0].cause, Stepper::Failure::Cause::frame);
  EXPECT_LT(std::max(nodes.reached[0], nodes.reached[1]), 2);
  EXPECT_FALSE(nodes.states.contains(2));
}

TEST(Stepper, RefusesAForgedBool) {
  const ModelPtr model = medley::Case{"", {{"motion", "jump"}}}.load();
  constexpr uint32_t tip = 1;
  const RowFormat format(*model, tip);
  const size_t attached = model->world.kinds[tip].fields.back().offset;
  for (const auto& forgery :
       {std::pair(SectionType::ghosts, size_t{0}), std::pair(SectionType::loose_ghosts, format.visible_at),
        std::pair(SectionType::migrants, RowFormat::record_at)}) {
    Nodes nodes(model, {.nodes = 2, .settings = {.codec = HaloCodec::raw}});
    nodes.on_frame = [&](Bytes& frame) {
      for (const Section& section : sections_of(frame, model->world.kinds.size())) {
        if (section.type != forgery.first || section.kind != tip) continue;
        // A raw table of ghosts ends with the visible fields of its last row.
        const size_t row = section.type == SectionType::ghosts ? section.bytes.size() - format.visible_bytes
                                                               : forgery.second;
        frame[section.bytes.data() - frame.data() + row + attached] = std::byte{4};
      }
      seal_frame(peek_frame(frame), frame);
      return true;
    };
    nodes.run(8);
    ASSERT_FALSE(nodes.failures.empty());
    EXPECT_THAT(nodes.failures[0].text, HasSubstr("bool"));
  }
}

TEST(Stepper, IgnoresAFrameOfAnotherEpoch) {
  Nodes nodes(small_spheres(), {.nodes = 2, .settings = {.epoch = 5}});
  nodes.on_frame = [](Bytes& frame) {
    FrameHeader header = peek_frame(frame);
    header.epoch -= header.step == 2 ? 1 : 0;
    seal_frame(header, frame);
    return true;
  };
  nodes.run(8);
  EXPECT_EQ(nodes.reached[0], 1);
  EXPECT_EQ(nodes.reached[1], 1);
  EXPECT_TRUE(nodes.states.contains(1));
  EXPECT_FALSE(nodes.states.contains(2));
}

}  // namespace
}  // namespace halo
