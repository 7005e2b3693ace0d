// Simulated nodes are lost, and stand-ins replay them for their heirs. Every state is held to the reference.
#include <gmock/gmock.h>

#include "base/checksum.hpp"
#include "exchange/ghost_sender.hpp"
#include "simulated_nodes.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

using namespace simulated;
using testing::HasSubstr;
using testing::IsEmpty;

struct Loss {
  std::set<NodeIndex> nodes;
  uint64_t saved = 0;  ///< if 0, the stand-ins generate the first state
  uint64_t step = 1;  ///< each link of those nodes has carried its frames for that state, or up to three more
  uint32_t stand_ins = 3;
  uint64_t seed = 0;  ///< unless it is 0, cells are random, cuts glide and whole layouts jump
};

/// What the lost nodes report or capture after the saved state is left out, as a coordinator would.
class NodesWithLoss : public Nodes {
 public:
  NodesWithLoss(const ModelPtr& model, const Shape& shape, Loss loss, uint64_t last)
      : Nodes(model, shape, 0), loss_(std::move(loss)), random_(loss_.seed), plan_{.through_step = last} {
    plan_steps();
    adapt = [this](StepperId id, Stepper::Hooks hooks) { return muted(id, std::move(hooks)); };
    for (NodeIndex node = 0; node < shape.nodes; ++node) {
      Stepper& stepper = add_stepper(node, LayoutPath(path_).at(0));
      stepper.generate();
      stepper.follow(plan_);
      stepper.start(0);
    }
    world_.run_for(1h);
  }

  /// The lost nodes live on, as paused ones would.
  void replay() {
    Cast::Script script{loss_.saved, plan_.through_step, loss_.saved == 0};
    std::set<StepperId> ids;
    for (const NodeIndex node : loss_.nodes) {
      const Layout cells = loss_.seed != 0 ? random_layout(model_->domain, loss_.stand_ins, random_())
                                           : equal_boxes(model_->domain, loss_.stand_ins);
      script.lost.push_back({node, first_heir_id + 100 * node, cells});
      ids.insert(script.lost.back().heir);
    }
    for (const NodeIndex node : survivors()) {
      ids.insert(node);
      steppers[node]->hold();
      script.last_state = std::min(script.last_state, reached[node]);
      for (Testimony testimony : steppers[node]->testimonies(loss_.saved)) {
        const auto lost =
            std::ranges::find(script.lost, std::exchange(testimony.node, node), &LostNode::node);
        if (lost != script.lost.end()) lost->testimonies.push_back(testimony);
      }
    }
    on_script(script);
    cast = std::make_shared<const Cast>(script, path_);
    for (const LostNode& lost : script.lost) {
      begin(lost.node);
      for (const NodeIndex stand_in : cast->stand_ins_of(lost.node)) begin(stand_in);
    }
    for (const NodeIndex node : survivors()) {
      for (const LostNode& lost : script.lost)
        steppers[node]->redirect(lost.node, lost.heir, loss_.saved + (script.has_introductions ? 0 : 1));
      steppers[node]->resume(1, ids, hooks_for(machines[node]->process(), node, 0).send);
    }
    world_.run_for(1h);
  }

  void expect_states(const std::vector<State>& expected) {
    for (const Stepper::Failure& failure : failures) FAIL() << failure.text;
    EXPECT_EQ(hand_overs, loss_.nodes.size() * (1 + loss_.stand_ins));
    for (uint64_t step = 0; step < expected.size(); ++step)
      ASSERT_EQ(states[step].text(), expected[step].text()) << "state " << step;
  }

  std::function<void(Cast::Script&)> on_script = [](Cast::Script&) {};
  CastPtr cast;

 private:
  void plan_steps() {
    for (uint64_t step = 0; step <= plan_.through_step; ++step) {
      plan_.snapshots.push_back(step);
      if (loss_.seed == 0 || step <= path_.last_step() || random_() % 3 == 0) continue;
      const bool jumps = random_() % 3 == 0;
      const Layout next = jumps ? random_layout(model_->domain, shape_.nodes, random_())
                                : randomly_shifted(path_.last(), random_());
      path_.add(plan_.layouts.emplace_back(
          LayoutChange{step, jumps ? 1 : 1 + random_() % 5, std::make_shared<Layout>(next)}));
    }
    if (loss_.saved != 0) plan_.key_frames.emplace_back(loss_.saved + 1, every_peer);
  }

  std::vector<NodeIndex> survivors() const {
    std::vector<NodeIndex> nodes;
    for (NodeIndex node = 0; node < shape_.nodes; ++node) {
      if (!loss_.nodes.contains(node)) nodes.push_back(node);
    }
    return nodes;
  }

  Stepper::Hooks muted(StepperId id, Stepper::Hooks hooks) {
    const bool is_lost = loss_.nodes.contains(id);
    const auto counts = [=, this](uint64_t step) {
      return is_lost ? step <= loss_.saved : id < first_heir_id || step > loss_.saved;
    };
    hooks.stepped = [=, stepped = hooks.stepped](StepReport report) {
      if (!counts(report.step)) return;
      stepped(std::move(report));
    };
    hooks.captured = [=, captured = hooks.captured](uint64_t step, CompressedChunk chunk,
                                                    std::function<void()> freed) {
      if (counts(step)) captured(step, std::move(chunk), std::move(freed));
    };
    if (!is_lost) return hooks;
    hooks.send = [=, this, send = hooks.send](StepperId to, Bytes frame) {
      // In half states: a link may break between the near frame and the far ones.
      const FrameHeader header = peek_frame(frame);
      const uint64_t more = checksum(std::as_bytes(std::span<const uint64_t>({loss_.seed, id, to}))) % 7;
      if (2 * header.step + (header.round >= Round::far ? 1 : 0) <= 2 * loss_.step + 1 + more)
        return send(to, std::move(frame));
    };
    return hooks;
  }

  void begin(NodeIndex node) {
    shape_.settings.epoch = 1;
    Stepper& stepper = add_stepper(node, cast->scene(loss_.saved).layout, {}, 0, cast);
    if (loss_.saved == 0) stepper.generate();
    for (const Bytes& whole : loss_.saved == 0 ? std::vector<Bytes>() : saved[loss_.saved]) {
      const auto is_wanted = [&](const Box& box) { return overlap(box, unpack(model_->world, whole).box); };
      if (std::ranges::any_of(stepper.space_to_load(), is_wanted)) stepper.load(whole, {});
    }
    Plan plan{.through_step = plan_.through_step};
    std::ranges::copy_if(plan_.snapshots, std::back_inserter(plan.snapshots),
                         [&](uint64_t step) { return step > loss_.saved; });
    for (const LostNode& lost : cast->script().lost) plan.take_overs.push_back({lost.node, lost.heir});
    stepper.follow(plan);
    stepper.start(loss_.saved);
  }

  Loss loss_;
  std::mt19937_64 random_;
  Plan plan_;
  LayoutPath path_{0, layout_at(0)};
};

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
