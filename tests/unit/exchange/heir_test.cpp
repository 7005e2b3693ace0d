// Heirs catch up beside simulated nodes and take their places. Every state is held to the reference.
#include <gmock/gmock.h>

#include "base/checksum.hpp"
#include "simulated_nodes.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

using namespace simulated;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// The steps at which things happen to one heir.
struct Will {
  NodeIndex node = 0;
  uint64_t saved = 0, listens = 0;  ///< it begins only when all nodes have reached the second
  uint64_t takes_over = UINT64_MAX;
};

/// Plans one step at a time, as a coordinator might.
class NodesWithHeirs : public Nodes {
 public:
  /// Unless `moves_seed` is 0, cuts glide and whole layouts jump.
  NodesWithHeirs(const ModelPtr& model, const Shape& shape, std::vector<Will> wills, uint64_t moves_seed = 0)
      : Nodes(model, shape), wills_(std::move(wills)), moves_(moves_seed != 0), random_(moves_seed) {
    for (NodeIndex node = 0; node < shape.nodes; ++node) {
      playing_[node] = steppers[node];
      steppers[node]->generate();
      steppers[node]->follow({.snapshots = {0}});
      steppers[node]->start(0);
    }
  }

  void run_through(uint64_t last) {
    while (planned_ < last) {
      plan_step(++planned_);
      for (size_t will = 0; will < wills_.size(); ++will) {
        if (wills_[will].listens == planned_) begin_heir(will);
        if (wills_[will].takes_over == planned_ + 1) hand_over(will);
      }
      world_.run_for(random_() % 4 * 1ms);
    }
    world_.run_for(1h);
  }

  void expect_states(const std::vector<State>& expected) {
    for (uint64_t step = 0; step < expected.size(); ++step)
      ASSERT_EQ(states[step].text(), expected[step].text()) << "state " << step;
  }

  /// May change what an heir is given to load.
  std::function<void(Bytes&)> on_chunk = [](Bytes&) {};

 private:
  struct Pupil {
    std::optional<LayoutPath> path;
    std::vector<Plan> plans;  ///< until it begins
    Stepper* stepper = nullptr;
  };

  void plan_step(uint64_t step) {
    Plan plan{.through_step = step, .snapshots = {step}};
    if (moves_ && step > path_.last_step() && random_() % 3 != 0) {
      const bool jumps = random_() % 3 == 0;
      const Layout next = jumps ? random_layout(model_->domain, shape_.nodes, random_())
                                : randomly_shifted(path_.last(), random_());
      plan.layouts.push_back({step, jumps ? 1 : 1 + random_() % 5, std::make_shared<Layout>(next)});
      path_.add(plan.layouts.back());
    }
    path_.at(step);
    for (size_t will = 0; will < wills_.size(); ++will) {
      if (wills_[will].saved != step) continue;
      std::erase_if(heirs_, [&](const Heir& heir) { return heir.node == wills_[will].node; });
      heirs_.push_back({wills_[will].node, id_of(will), step});
      plan.key_frames.emplace_back(step + 1, wills_[will].node);
      plan.heirs = heirs_;
      world_.run_for(1h);  // so that an earlier heir of that node needs no more frames
    }
    tell_all(plan);
    for (size_t will = 0; will < wills_.size(); ++will) {
      if (wills_[will].saved == step)
        pupils_[will] = {path_, {{.key_frames = plan.key_frames, .heirs = heirs_, .take_overs = past_}}};
    }
  }

  void begin_heir(size_t will) {
    world_.run_for(1h);
    const auto [node, from, listens, takes_over] = wills_[will];
    Pupil& pupil = pupils_[will];
    pupil.stepper =
        &add_stepper(node, pupil.path->at(from), Inheritance{id_of(will), *pupil.path}, takes_over);
    for (const Bytes& whole : saved[from]) {
      const ChunkView chunk = unpack(model_->world, whole);
      Box wanted;
      for (const Box& box : pupil.stepper->space_to_load())
        wanted = hull(wanted, intersection(box, chunk.box));
      Bytes part = clip(model_->world, chunk, wanted);
      if (part.empty()) continue;
      on_chunk(part);
      pupil.stepper->load(std::move(part), {});
    }
    for (const Plan& plan : pupil.plans) pupil.stepper->follow(plan);
    pupil.stepper->start(from);
    std::ranges::find(heirs_, id_of(will), &Heir::id)->is_listening = true;
    tell_all({.heirs = heirs_});
    // A coordinator lets no node leave that has a log.
    for (Stepper* replaced : replaced_) replaced->follow({.heirs = heirs_});
  }

  void hand_over(size_t will) {
    const NodeIndex node = wills_[will].node;
    tell_all({.take_overs = {{node, id_of(will), planned_ + 1}}});
    past_.push_back({node, id_of(will)});
    replaced_.push_back(std::exchange(playing_[node], pupils_.extract(will).mapped().stepper));
  }

  void tell_all(Plan plan) {
    for (const auto& [node, stepper] : playing_) stepper->follow(plan);
    plan.snapshots.clear();
    for (auto& [will, pupil] : pupils_)
      pupil.stepper ? pupil.stepper->follow(plan) : pupil.plans.push_back(plan);
  }

  static StepperId id_of(size_t will) { return first_heir_id + will; }

  std::vector<Will> wills_;
  bool moves_;
  std::mt19937_64 random_;
  uint64_t planned_ = 0;
  LayoutPath path_{0, layout_at(0)};
  std::map<NodeIndex, Stepper*> playing_;
  std::vector<Stepper*> replaced_;
  std::map<size_t, Pupil> pupils_;
  std::vector<Heir> heirs_;
  std::vector<TakeOver> past_;
};

/// Two nodes hand over at random steps, which often overlap. If there is time, the first heir does so too.
void expect_same_with_heirs(const ModelPtr& model, const std::vector<State>& expected, Shape shape,
                            uint64_t seed) {
  SCOPED_TRACE(testing::Message() << shape.nodes << " nodes, seed " << seed);
  std::mt19937_64 random(seed);
  const uint64_t last = expected.size() - 1;
  const auto between = [&](uint64_t low, uint64_t high) { return low + random() % (high - low + 1); };
  const auto will_of = [&](NodeIndex node, uint64_t earliest) {
    const uint64_t saved = between(earliest, (earliest + last - 1) / 2), listens = between(saved, last - 1);
    return Will{node, saved, listens, between(listens + 1, last)};
  };
  const auto first = static_cast<NodeIndex>(seed % shape.nodes);
  std::vector wills{will_of(first, 1), will_of((first + 1) % shape.nodes, 1)};
  if (wills[0].takes_over + 1 < last) wills.push_back(will_of(first, wills[0].takes_over + 1));
  NodesWithHeirs nodes(model, shape, wills, seed % 3 == 0 ? 0 : seed);
  nodes.run_through(last);
  for (const Stepper::Failure& failure : nodes.failures) FAIL() << failure.text;
  EXPECT_EQ(nodes.hand_overs, 2 * wills.size());
  nodes.expect_states(expected);
}

class HeirsInAwkwardStates : public testing::TestWithParam<medley::Case> {};

TEST_P(HeirsInAwkwardStates, EqualTheReference) {
  const ModelPtr model = GetParam().load();
  const std::vector<State> expected = reference_states(model, GetParam().steps);
  const uint64_t seed = 3 * checksum(view_of(GetParam().name)) % 3000;
  expect_same_with_heirs(model, expected, {.nodes = 2, .settings = {.block_agents = 60}}, seed);
  expect_same_with_heirs(model, expected, {.nodes = 5, .layout_seed = seed + 1, .audits = true}, seed + 1);
  expect_same_with_heirs(model, expected, {.nodes = 9, .threads = 2, .settings = {.block_agents = 40}},
                         seed + 2);
}

INSTANTIATE_TEST_SUITE_P(Medley, HeirsInAwkwardStates, testing::ValuesIn(medley::cases()),
                         [](const auto& named) { return named.param.name; });

ModelPtr test_model(const std::string& name, const Settings& settings = {}) {
  return load_model(HALO_BUILD_DIR "/lib/halo/test_models/" + name + ".so", settings);
}

TEST(Heirs, OfNodesWithSubstancesEqualTheReference) {
  for (const char* every : {"1", "3"}) {
    const ModelPtr model = test_model("culture", {{"every", every}});
    const std::vector<State> expected = reference_states(model, 10);
    for (uint32_t seed = 1; seed <= 6; ++seed)
      expect_same_with_heirs(model, expected, {.nodes = 2 * seed}, seed);
  }
}

TEST(Heirs, OfNodesWithLinksEqualTheReference) {
  for (const char* name : {"partners", "twigs"}) {
    const ModelPtr model = test_model(name);
    const std::vector<State> expected = reference_states(model, 24);
    for (uint32_t seed = 1; seed <= 3; ++seed)
      expect_same_with_heirs(model, expected, {.nodes = 2 * seed, .audits = true}, seed);
  }
}

/// The tally of far frames then has three levels.
TEST(Heirs, AmongManyNodesWithMovesOfAnyLengthEqualTheReference) {
  const ModelPtr model = medley::Case{"", {{"motion", "anywhere"}, {"x", "24"}, {"density", "0.3"}}}.load();
  const std::vector<State> expected = reference_states(model, 6);
  expect_same_with_heirs(model, expected, {.nodes = 36}, 36);
}

class OneHeir : public testing::Test {
 protected:
  static bool is_for_heir(const Bytes& frame) { return peek_frame(frame).to_stepper == first_heir_id; }

  ModelPtr model = medley::Case{"", {{"motion", "jump"}}}.load();
  std::vector<State> expected = reference_states(model, 12);
};

TEST_F(OneHeir, SendsNothingUntilItTakesOverAndItsNodeNothingAfter) {
  NodesWithHeirs nodes(model, {.nodes = 3}, {{1, 2, 5, 9}});
  nodes.on_frame = [](Bytes& frame) {
    const FrameHeader header = peek_frame(frame);
    if (header.sender == 1) {
      EXPECT_EQ(header.from_stepper, header.step < 9 ? 1 : first_heir_id);
    }
    EXPECT_FALSE(header.to_stepper == 1 && header.step >= 9);
    return true;
  };
  nodes.run_through(12);
  nodes.expect_states(expected);
}

TEST_F(OneHeir, ThatMissesAFrameFailsAndHoldsNobodyUp) {
  NodesWithHeirs nodes(model, {.nodes = 3}, {{1, 2, 5}});
  nodes.on_frame = [](Bytes& frame) { return !is_for_heir(frame) || peek_frame(frame).part != 3; };
  nodes.run_through(12);
  ASSERT_EQ(nodes.failures.size(), 1);
  EXPECT_THAT(nodes.failures[0].text, HasSubstr("lost"));
  nodes.expect_states(expected);
}

TEST_F(OneHeir, WithAnotherDigestSendsAndReportsNothing) {
  NodesWithHeirs nodes(model, {.nodes = 3}, {{1, 2, 5, 9}});
  nodes.on_chunk = [&](Bytes& chunk) {
    for (const GridPart& part : unpack(model->world, chunk).grids) const_cast<double&>(*part.values) += 1e-3;
  };
  nodes.on_frame = [](Bytes& frame) {
    EXPECT_NE(peek_frame(frame).from_stepper, first_heir_id);
    return true;
  };
  nodes.run_through(12);
  ASSERT_EQ(nodes.failures.size(), 1);
  EXPECT_THAT(nodes.failures[0].text, HasSubstr("an heir has digest"));
  EXPECT_EQ(nodes.failures[0].cause, Stepper::Failure::Cause::bits);
  EXPECT_EQ(nodes.reached[1], 8);
}

TEST_F(OneHeir, WaitsForTheDigestOfItsNode) {
  NodesWithHeirs nodes(model, {.nodes = 3}, {{1, 2, 5, 9}});
  nodes.on_frame = [](Bytes& frame) { return peek_frame(frame).round != Round::digest; };
  nodes.run_through(12);
  EXPECT_THAT(nodes.failures, IsEmpty());
  EXPECT_EQ(nodes.reached[1], 8);
  EXPECT_THAT(nodes.steppers.back()->waiting_for(), ElementsAre(1));
  EXPECT_THAT(nodes.steppers[0]->waiting_for(), ElementsAre(first_heir_id));
}

TEST_F(OneHeir, IsAbandonedWhenItsLogOutgrowsWhatTheStateLeavesOfTheMemory) {
  for (const uint64_t budget : {uint64_t{1} << 30, uint64_t{1} << 10}) {
    NodesWithHeirs nodes(model, {.nodes = 2, .settings = {.memory_budget = budget}}, {{1, 2, 12}});
    size_t fed = 0;
    nodes.on_frame = [&](Bytes& frame) { return fed += is_for_heir(frame) ? 1 : 0, true; };
    nodes.run_through(12);
    const bool fits = budget > 1 << 20;
    EXPECT_EQ(nodes.steppers[0]->room_for_logs(), fits ? budget / 4 : 0);
    EXPECT_EQ(nodes.steppers[0]->abandoned_heirs().empty(), fits);
    EXPECT_EQ(fed != 0, fits);
    nodes.expect_states(expected);
  }
}

}  // namespace
}  // namespace halo
