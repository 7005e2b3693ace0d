// The parts of an epoch with no nodes, clock or network: a test plays the nodes' reports.
#pragma once

#include <gmock/gmock.h>

#include "cluster/coordinator/epochs/step_planner.hpp"

namespace halo {

/// Each on a machine of its own.
inline Team team_named(const std::vector<std::string>& names) {
  auto replicas = std::make_shared<Replicas>();
  for (const std::string& name : names) replicas->push_back({name, name + ":1", name, "", uint64_t{1} << 40});
  const std::vector<Capacity> capacities(names.size(), {.memory_bytes = 1000});
  return {replicas, {2, false}, capacities, MachineSpeeds(capacities)};
}

inline Roster roster_of(const Team& team) {
  const auto nodes = static_cast<uint32_t>(team.capacities.size());
  return {std::make_shared<const Topology>(0, nodes, team.replicas, team.redundancy.copies), team.capacities};
}

/// Epoch 7 of a run of 1,000 steps that saves every 100th, on the nodes a, b and c.
class EpochParts : public testing::Test {
 protected:
  EpochParts() {
    run.set_id(1);
    run.mutable_definition()->set_steps(1000);
    run.mutable_definition()->set_save_every(100);
    launch.replicas = team.replicas;
    launch.redundancy = team.redundancy;
    launch.capacities = team.capacities;
  }

  /// To be called once `run` and `launch` are as the test wants them.
  void begin(uint64_t most_steps_between_saves = 1'000'000) {
    saves.emplace(run, 7, launch, roster, most_steps_between_saves);
    feedback.emplace(world, 0, false, UINT64_MAX);
    planner.emplace(run, launch, roster, *saves, *feedback);
  }

  /// A shard with 10 agents, on those replicas.
  wire::Report::SavePart part_of(NodeIndex node, std::vector<std::string> replicas = {"a", "b"}) const {
    wire::Report::SavePart part;
    part.set_node(node);
    Manifest manifest{.id = saves->save()->state.manifest.id, .agents = 10};
    manifest.shards.push_back(
        {.name = shard_name(manifest.id, node, 0), .bytes = 100, .replicas = std::move(replicas)});
    part.set_manifest(string_of(manifest.serialise()));
    if (const std::optional<Manifest>& segment = saves->save()->state.recorded) {
      part.set_recorded(string_of(Manifest{segment->id}.serialise()));
      part.set_holds_recorded(true);
    }
    return part;
  }

  /// The ledger counts so many agents in the save's step.
  void reach_save(uint64_t agents = 30) {
    StepTotal step{{}, Observations(world)};
    step.sum.set_step(saves->save()->step);
    step.sum.set_agents(agents);
    Ledger ledger({.step = step.sum.step()});
    ledger.enter(step);
    saves->reach(now, ledger, Layout(), false);
  }

  StoredState finish_save() {
    if (saves->save()->stage == SaveTracker::Save::Stage::planned) reach_save();
    for (const NodeIndex node : saves->save()->topology->nodes()) saves->add_part(part_of(node));
    StoredState state = saves->take_stored(now);
    saves->release();
    return state;
  }

  Duration now{};
  World world;
  RunMetadata run;
  Launch launch;
  const Team team = team_named({"a", "b", "c"});
  Roster roster = roster_of(team);
  std::optional<SaveTracker> saves;
  std::optional<FeedbackRelay> feedback;
  std::optional<StepPlanner> planner;
};

}  // namespace halo
