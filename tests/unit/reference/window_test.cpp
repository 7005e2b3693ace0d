#include "reference/window.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "reference/reference.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

using testing::HasSubstr;

ChunkSource source_of(const Bytes& chunk) {
  return [&chunk](const std::vector<Box>& /*boxes*/, const auto& take) { take(chunk); };
}

/// States 0 to 4 of a world that is long on x, so that a window's margin does not cover it.
class LongRun {
 public:
  explicit LongRun(Settings settings) {
    settings.insert({{"x", "160"}, {"y", "4"}, {"z", "3"}, {"wall_z", "closed"}});
    model = medley::Case{.settings = settings}.load();
    Reference reference(model, seed);
    reference.generate();
    for (int step = 0; step <= 4; ++step, reference.step())
      states.push_back(pack(model->world, reference.state()));
  }

  WindowResult check(uint64_t from, uint64_t to, double x, double share_of_margin = 1) const {
    const double margin = share_of_margin * static_cast<double>(to - from) * influence_per_step(*model);
    return check_window(
        {model, seed, from, to, from == 0 ? ChunkSource() : source_of(states[from]), source_of(states[to])},
        {.centre = {x, 2, 1}, .half_side = 3, .margin = margin, .most_agents = most_agents});
  }

  static constexpr uint64_t seed = 3;
  ModelPtr model;
  std::vector<Bytes> states;
  uint64_t most_agents = UINT64_MAX;
};

TEST(SampleWindow, AgreesWithTheWholeRunGivenTheMarginAndNotGivenLess) {
  for (const Settings& settings : std::vector<Settings>{{},
                                                        {{"wall_x", "closed"}},
                                                        {{"grids", "false"}},
                                                        {{"grids", "false"}, {"messages", "false"}},
                                                        {{"motion", "jump"}, {"density", "6"}},
                                                        {{"voxel", "3"}, {"motion", "still"}},
                                                        {{"diffusion", "0.7"}}}) {
    SCOPED_TRACE(testing::PrintToString(settings));
    const LongRun run(settings);
    int spoilt = 0;
    for (double x = 0; x < 160; x += 7.9) {
      EXPECT_EQ(run.check(0, 4, x).difference, "");
      EXPECT_EQ(run.check(1, 3, x).difference, "");
      EXPECT_EQ(run.check(3, 4, x).difference, "");
      spoilt += run.check(3, 4, x, 0.4).difference.empty() ? 0 : 1;
    }
    EXPECT_GT(spoilt, 0);
  }
}

TEST(SampleWindow, StepsOnlyAPart) {
  const WindowResult result = LongRun(Settings{}).check(0, 4, 0);
  EXPECT_GT(result.agents, 50);
  EXPECT_GT(result.agent_messages, 50);
  EXPECT_GT(result.voxels, 100);
  EXPECT_LT(result.updates, 4 * 160 * 4 * 3 * 1.5 / 5);
}

TEST(SampleWindow, NeedsTheWholeWorldIfMovesAreUnbounded) {
  LongRun run(Settings{{"motion", "anywhere"}});
  EXPECT_EQ(run.check(1, 4, 80).difference, "");
  run.most_agents = 1000;
  EXPECT_THROW(run.check(0, 4, 80), BadInput);
  EXPECT_THROW(run.check(1, 4, 80), BadInput);
}

template <class T>
void flip_lowest_bit(const T& value) {
  *const_cast<std::byte*>(reinterpret_cast<const std::byte*>(&value)) ^= std::byte{1};
}

TEST(SampleWindow, NamesOneWrongBit) {
  LongRun run(Settings{});
  const ChunkView last = unpack(run.model->world, run.states[4]);
  const auto spoilt = [&](const auto& value, double x) {
    flip_lowest_bit(value);
    const std::string difference = run.check(0, 4, x).difference;
    EXPECT_EQ(run.check(0, 4, std::fmod(x + 80, 160)).difference, "");
    flip_lowest_bit(value);
    return difference;
  };
  const AgentColumns& cells = last.kinds[0];
  EXPECT_THAT(spoilt(cells.x[0], cells.x[0]), HasSubstr("(Cell) differs"));
  EXPECT_THAT(spoilt(cells.records[0], cells.x[0]), HasSubstr("(Cell) differs"));
  EXPECT_THAT(spoilt(cells.ids[0], cells.x[0]), HasSubstr("(Cell) is missing"));
  EXPECT_THAT(spoilt(last.agent_messages[sizeof(AgentMessage)],
                     load<AgentMessage>(last.agent_messages.data()).place.x),
              HasSubstr("message"));
  EXPECT_THAT(spoilt(last.grids[1].values[0], 0), HasSubstr("voxel (0, 0, 0) of grid 'food' differs"));
}

TEST(SampleWindow, SeesAnAgentThatWasSavedTwice) {
  const LongRun run(Settings{});
  const ChunkSource twice = [&](const std::vector<Box>& /*boxes*/, const auto& take) {
    take(run.states[1]);
    take(run.states[1]);
  };
  EXPECT_THAT(check_window({run.model, run.seed, 0, 1, {}, twice}, {{80, 2, 1}, 3, 10}).difference,
              HasSubstr("differs"));
}

}  // namespace
}  // namespace halo
