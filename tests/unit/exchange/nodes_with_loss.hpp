// Simulated nodes of which some are lost, and replayed by stand-ins for their heirs.
#pragma once

#include "base/checksum.hpp"
#include "simulated_nodes.hpp"

namespace halo::simulated {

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

}  // namespace halo::simulated
