// Steppers that lose frames, are held, and go on in later epochs from their logs.
#include <gmock/gmock.h>

#include "base/checksum.hpp"
#include "exchange/links.hpp"
#include "model/load.hpp"
#include "simulated_nodes.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

using namespace simulated;
using testing::HasSubstr;

/// Whenever all stand still, the next epoch adopts them.
class AdoptedNodes : public Nodes {
 public:
  using Nodes::Nodes;

  void adopt_until(uint64_t last) {
    std::set<StepperId> ids;
    for (NodeIndex node = 0; node < shape_.nodes; ++node) ids.insert(node);
    const auto lags = [&](NodeIndex node) { return reached[node] < last; };
    while (failures.empty() && std::ranges::any_of(ids, lags) && ++epochs < 1000) {
      for (Stepper* stepper : steppers) stepper->hold();
      for (const NodeIndex node : ids)
        steppers[node]->resume(epochs, ids, hooks_for(machines[node]->process(), node, 0).send);
      world_.run_for(1h);
    }
  }

  uint64_t epochs = 0;
};

void expect_same_despite_faults(const ModelPtr& model, uint64_t steps, Shape shape, uint32_t seed) {
  SCOPED_TRACE(testing::Message() << shape.nodes << " nodes, seed " << seed);
  const std::vector<State> expected = reference_states(model, steps);
  shape.survives_missed_frames = true;
  AdoptedNodes nodes(model, shape);
  std::mt19937 random(seed);
  int faults = 0;
  nodes.on_frame = [&](Bytes& frame) {
    if (faults == 12 || random() % (4 * shape.nodes) != 0) return true;
    frame[random() % frame.size()] ^= std::byte{4};
    return ++faults % 2 == 0;
  };
  nodes.run(steps);
  nodes.adopt_until(steps);
  for (const Stepper::Failure& failure : nodes.failures) FAIL() << failure.text;
  EXPECT_EQ(nodes.epochs != 0, faults != 0);
  // A step that was made twice would be counted twice.
  for (uint64_t step = 0; step <= steps; ++step)
    ASSERT_EQ(nodes.states[step].text(), expected[step].text()) << "state " << step;
}

class AdoptedInAwkwardStates : public testing::TestWithParam<medley::Case> {};

TEST_P(AdoptedInAwkwardStates, EqualTheReference) {
  const auto seed = static_cast<uint32_t>(checksum(view_of(GetParam().name)));
  expect_same_despite_faults(GetParam().load(), GetParam().steps,
                             {.nodes = 5, .layout_seed = 1 + seed % 1000, .steps_per_layout = 3}, seed);
}

INSTANTIATE_TEST_SUITE_P(Medley, AdoptedInAwkwardStates, testing::ValuesIn(medley::cases()),
                         [](const auto& named) { return named.param.name; });

TEST(AdoptedSteppers, WithSubstancesEqualTheReference) {
  const ModelPtr model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/culture.so", {});
  for (uint32_t seed = 1; seed <= 3; ++seed) expect_same_despite_faults(model, 6, {.nodes = 2 * seed}, seed);
}

/// Stepper 0 sends frames of 1,000 bytes to stepper 1.
class TwoLinks : public testing::Test {
 protected:
  void send(uint64_t first, uint64_t last) {
    for (uint64_t step = first; step <= last; ++step) sender.send(1, Round::step, step, Bytes(1000, {}));
  }

  /// Returns the steps of the frames that the receiver has taken.
  std::vector<uint64_t> deliver() {
    std::vector<uint64_t> steps;
    for (; !wire.empty(); wire.pop_front()) {
      Links& to = wire.front().first == 0 ? sender : receiver;
      const std::optional<Bytes> frame = to.receive(wire.front().second);
      if (!frame) continue;
      peek_frame(*frame).round == Round::step ? steps.push_back(peek_frame(*frame).step) : to.mend(*frame);
    }
    return steps;
  }

  void hold() { sender.hold(), receiver.hold(); }
  void resume(uint64_t epoch) { sender.resume(epoch, {0, 1}), receiver.resume(epoch, {0, 1}); }

  std::deque<std::pair<StepperId, Bytes>> wire;
  Links::Send post = [this](StepperId to, Bytes frame) { wire.emplace_back(to, std::move(frame)); };
  Links sender{{.sender = 0, .from_stepper = 0}, post}, receiver{{.sender = 1, .from_stepper = 1}, post};
};

using Steps = std::vector<uint64_t>;

TEST_F(TwoLinks, TakeEachFrameOnceThoughThoseOfTheOldEpochStillCome) {
  send(1, 2);
  EXPECT_EQ(deliver(), (Steps{1, 2}));
  send(3, 4);
  hold();
  send(5, 5);
  EXPECT_EQ(wire.size(), 2);
  resume(1);
  send(6, 6);
  EXPECT_EQ(deliver(), (Steps{3, 4, 5, 6}));
  send(7, 7);
  EXPECT_EQ(deliver(), Steps{7});
}

TEST_F(TwoLinks, AskNoPeerThatIsKnownToHaveEveryFrame) {
  send(1, 2);
  deliver();
  sender.note_delivered(2);
  hold();
  resume(1);
  EXPECT_TRUE(wire.empty());
}

TEST_F(TwoLinks, KeepTheLatestFramesAtTheCapWhichMendALink) {
  sender.limit_logs(3500);
  send(1, 8);
  deliver();
  send(9, 10);
  wire.clear();
  EXPECT_LE(sender.logged_bytes(), 3500);
  EXPECT_EQ(sender.first_logged_state({1}), 8);
  hold();
  resume(1);
  EXPECT_EQ(deliver(), (Steps{9, 10}));
}

TEST_F(TwoLinks, RefuseToGoOnIfALostFrameHasBeenDropped) {
  sender.limit_logs(1500);
  send(1, 2);
  wire.clear();
  hold();
  resume(1);
  EXPECT_THAT([this] { deliver(); }, testing::ThrowsMessage<Corrupt>(HasSubstr("lacks frames")));
}

TEST_F(TwoLinks, RefuseToGoOnIfWhatWasMadeMeanwhileDidNotFit) {
  sender.limit_logs(1500);
  hold();
  send(1, 2);
  EXPECT_EQ(sender.logged_bytes(), 0);
  EXPECT_THROW(resume(1), Corrupt);
}

TEST_F(TwoLinks, TrimOnlyWhatHasBeenSent) {
  send(1, 3);
  hold();
  send(4, 5);
  sender.trim_logs(2);
  EXPECT_EQ(sender.first_logged_state({1}), 3);
  sender.trim_logs(9);
  EXPECT_EQ(sender.first_logged_state({1}), 4);
}

}  // namespace
}  // namespace halo
