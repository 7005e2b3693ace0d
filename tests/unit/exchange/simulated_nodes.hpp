// Steppers on simulated machines, with no coordinator, and the reference's states to hold them to.
#pragma once

#include <gtest/gtest.h>

#include <random>

#include "balance/first_layout.hpp"
#include "exchange/stepper.hpp"
#include "platform/sim/sim_world.hpp"
#include "reference/reference.hpp"

namespace halo::simulated {

using namespace std::chrono_literals;

struct State {
  Digest digest;
  uint64_t agents = 0, births = 0, deaths = 0, agent_messages_sent = 0, agent_messages_dropped = 0;
  Observations observations;

  std::string text() const {
    std::ostringstream out;
    out << digest.hex() << " agents " << agents << " +" << births << " -" << deaths << " agent messages "
        << agent_messages_sent << " -" << agent_messages_dropped << std::hexfloat;
    for (const Observations::Value& value : observations.values()) {
      for (const double number : value.numbers) out << ' ' << number;
    }
    return out.str();
  }
};

struct Shape {
  uint32_t nodes = 1;
  size_t threads = 1;
  StepperSettings settings;
  uint64_t layout_seed = 0;  ///< 0 for equal boxes
  uint64_t steps_per_layout = 0;
  double unevenness =
      0;  ///< of the equal boxes, and different in each layout; the cuts then move incrementally
  bool audits = false;  ///< which take several times as long as the steps
  std::vector<std::vector<int>> cores_by_numa_node;
  bool survives_missed_frames = false;
};

class Nodes {
 public:
  Nodes(const ModelPtr& model, const Shape& shape) : Nodes(model, shape, shape.nodes) {}
  /// Makes only the steppers of the first so many.
  Nodes(const ModelPtr& model, const Shape& shape, uint32_t made)
      : model_(model), shape_(shape), world_(shape.layout_seed) {
    for (NodeIndex node = 0; node < made; ++node) add_stepper(node, layout_at(0));
  }

  /// Runs until nothing more happens. Starts from the first state unless given the chunks of `first`.
  void run(uint64_t last, uint64_t first = 0, const std::vector<Bytes>& chunks = {}) {
    Plan plan{.through_step = last};
    for (uint64_t step = first; step <= last; ++step) {
      plan.snapshots.push_back(step);
      plan.load_reports.push_back(step);
      if (step != first && shape_.steps_per_layout != 0 && step % shape_.steps_per_layout == 0)
        plan.layouts.push_back(
            {step, shape_.layout_seed == 0 ? shape_.steps_per_layout : 1, layout_at(step)});
    }
    for (Stepper* stepper : steppers) {
      if (first == 0) stepper->generate();
      for (const Bytes& chunk : chunks) stepper->load(chunk, {});
      stepper->follow(plan);
      stepper->start(first);
    }
    world_.run_for(1h);
  }

  static constexpr uint64_t seed = 7;
  std::vector<sim::Machine*> machines;
  std::vector<Stepper*> steppers;
  std::map<uint64_t, State> states;
  std::map<uint64_t, std::vector<Bytes>> saved;
  std::map<NodeIndex, uint64_t> reached, furthest;  ///< by all of a node's blocks, and by any
  std::map<NodeIndex, size_t> unfreed;
  uint64_t widest_spread = 0;
  size_t most_unfreed = 0;
  std::vector<Stepper::Failure> failures;
  size_t hand_overs = 0;  ///< each side counts
  uint64_t halo_bytes = 0, ghosts = 0;
  /// May damage a frame, or return false to lose it.
  std::function<bool(Bytes&)> on_frame = [](Bytes&) { return true; };

 protected:
  /// May change the hooks of a stepper that is being added.
  std::function<Stepper::Hooks(StepperId, Stepper::Hooks)> adapt = [](StepperId, Stepper::Hooks hooks) {
    return hooks;
  };

  /// Its machine is named by its StepperId. What it reports of steps before `counts_from` is left out.
  Stepper& add_stepper(NodeIndex node, std::shared_ptr<const Layout> layout,
                       std::optional<Inheritance> inheritance = {}, uint64_t counts_from = 0,
                       CastPtr cast = {}) {
    const StepperId id = cast ? cast->stepper_of(node) : inheritance ? inheritance->id : node;
    machines.push_back(&world_.add_machine(std::to_string(id)));
    sim::Process& process = machines.back()->process();
    StepperSettings settings = shape_.settings;
    settings.self = node;
    settings.seed = seed;
    settings.testing.audits = shape_.audits;
    settings.modelled_seconds_per_agent = 1e-7;
    settings.inheritance = std::move(inheritance);
    settings.cast = std::move(cast);
    steppers.push_back(&process.emplace<Stepper>(
        process.loop(), std::make_shared<Workers>(shape_.threads, shape_.cores_by_numa_node), model_,
        std::move(layout), settings, adapt(id, hooks_for(process, node, counts_from))));
    process.network().listen(Lane::halo, {[stepper = steppers.back()](const Address&, Bytes frame) {
                                            stepper->receive(std::move(frame));
                                          },
                                          [](const Address&) {}});
    return *steppers.back();
  }

  std::shared_ptr<const Layout> layout_at(uint64_t step) const {
    const Domain& domain = model_->domain;
    if (shape_.layout_seed != 0) {
      return std::make_shared<Layout>(random_layout(domain, shape_.nodes, shape_.layout_seed + step));
    }
    std::mt19937 random(step);
    std::vector<Capacity> nodes(shape_.nodes);
    for (Capacity& node : nodes) node.speed = 1 + shape_.unevenness * random() * 0x1p-32;
    return std::make_shared<Layout>(first_layout(domain, {{}, domain.size()}, nodes));
  }

  State& state_at(uint64_t step) {
    return states.try_emplace(step, State{.observations = Observations(model_->world)}).first->second;
  }

  Stepper::Hooks hooks_for(sim::Process& process, NodeIndex node, uint64_t counts_from) {
    return {.send =
                [&](NodeIndex to, Bytes frame) {
                  process.loop().post([this, &process, to, frame = std::move(frame)]() mutable {
                    if (on_frame(frame))
                      process.network().send(std::to_string(to), Lane::halo, std::move(frame));
                  });
                },
            .stepped =
                [this, node, counts_from](const StepReport& report) {
                  if (report.step < counts_from) return;
                  reached[node] = report.step;
                  State& state = state_at(report.step);
                  state.agents += report.agents;
                  state.births += report.births;
                  state.deaths += report.deaths;
                  state.agent_messages_sent += report.agent_messages_sent;
                  state.agent_messages_dropped += report.agent_messages_dropped;
                  state.observations.merge(report.observations);
                  halo_bytes += report.halo_bytes_sent;
                  ghosts += report.ghosts_sent;
                },
            .captured =
                [this, &process, node](uint64_t step, const CompressedChunk& captured,
                                       std::function<void()> freed) {
                  Bytes chunk = decompress_chunk(captured.bytes, captured.plain_bytes);
                  EXPECT_EQ(captured.digest, digest_of(model_->world, unpack(model_->world, chunk)));
                  state_at(step).digest += captured.digest;
                  most_unfreed = std::max(most_unfreed, unfreed[node] += chunk.size());
                  furthest[node] = std::max(furthest[node], step);
                  widest_spread = std::max(widest_spread, furthest[node] - reached[node]);
                  process.loop().after(3ms, [this, node, bytes = chunk.size(), freed = std::move(freed)] {
                    unfreed[node] -= bytes;
                    freed();
                  });
                  saved[step].push_back(std::move(chunk));
                },
            .snapshot_ended = [](uint64_t) {},
            .loads_reported = [](uint64_t, const std::vector<BlockLoad>&) {},
            .failed = [this](const Stepper::Failure& failure) { failures.push_back(failure); },
            .handed_over = [this] { ++hand_overs; },
            .missed_frame = shape_.survives_missed_frames ? +[](const Stepper::Failure&) {} : nullptr};
  }

  ModelPtr model_;
  Shape shape_;
  sim::SimWorld world_;
};

inline std::vector<State> reference_states(const ModelPtr& model, uint64_t steps) {
  Reference reference(model, Nodes::seed);
  reference.generate();
  std::vector<State> states;
  for (uint64_t step = 0; step <= steps; ++step) {
    if (step != 0) reference.step();
    const Reference::Ledger& ledger = reference.ledger();
    states.push_back({reference.digest(), ledger.agents, ledger.births, ledger.deaths,
                      ledger.agent_messages_sent, ledger.agent_messages_dropped, reference.observations()});
  }
  return states;
}

}  // namespace halo::simulated
