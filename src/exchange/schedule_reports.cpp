// Telling of the states that a node has completed.
#include <algorithm>

#include "exchange/schedule.hpp"

namespace halo {

void Schedule::report_finished_stages() {
  if (!has_finished_stage_) return;
  const std::scoped_lock lock(mutex_);
  has_finished_stage_ = false;
  for (Stage* stage = nullptr; !stopped_ && (stage = find_prepared(next_report_)) != nullptr;) {
    if (!stage->done) break;
    choose_threads(*stage);
    add_event(report(*stage));
    ++next_report_;
    std::erase_if(links_, [&](const auto& entry) { return entry.second->last_state < stage->state; });
    while (stages_.front().get() != stage) stages_.pop_front();
    open_next_stage();
  }
  if (failure_ && next_report_ == failed_state_) fail(failed_state_, *std::exchange(failure_, std::nullopt));
}

Schedule::Reached Schedule::report(Stage& stage) {
  StepReport made{.step = stage.state, .observations = Observations(rules_.model->world)};
  made.memory_bytes = stage.transition->to->voxels().memory_bytes() + solver_bytes_;
  made.compute_seconds = stage.solver_seconds;
  uint64_t kept_bytes = 0;
  counts_.assign(rules_.formats.size(), {});
  for (Tally& tally : std::exchange(stage.tallies, {})) {
    if (tally.slots.empty()) continue;  // its thread has had no job
    for (size_t kind = 0; kind < counts_.size(); ++kind) counts_[kind] += tally.slots[kind];
    made.compute_seconds += tally.compute_seconds / static_cast<double>(rules_.threads);
    kept_bytes += tally.kept_bytes;
    made.agents += tally.agents;
    made.memory_bytes += tally.memory_bytes;
    made.recorded.merge(std::move(tally.recorded));
    if (stage.is_first) continue;
    made.save_sample += tally.save_sample;
    made.births += tally.births;
    made.deaths += tally.deaths;
    made.agent_messages_sent += tally.agent_messages_sent;
    made.agent_messages_dropped += tally.agent_messages_sent - tally.agent_messages_delivered;
    made.ghosts_sent += tally.ghosts_sent;
    made.hand_over_bytes_sent += tally.hand_over_bytes;
    made.observations.merge(tally.observations);
  }
  // Once nothing is kept, its size is not known, so keeping begins again only when there is ample room.
  std::atomic<bool>& may_keep = rules_.search.may_keep;
  may_keep = made.memory_bytes + (may_keep ? kept_bytes : made.memory_bytes / 2) <= settings_.memory_budget;
  for (ThreadTimes& thread : times_) {
    const std::scoped_lock lock(thread.mutex);
    for (const auto part : StepTimes::of_jobs) made.times.*part += std::exchange(thread.times.*part, 0);
  }
  const uint64_t used_bytes = std::min(made.memory_bytes + kept_bytes, settings_.memory_budget);
  rules_.search.allow_keeping(settings_.memory_budget - used_bytes);
  return {std::move(made), stage.snapshots,
          stage.load_reports ? std::optional(finish_load_report(stage)) : std::nullopt,
          settings_.memory_budget - used_bytes};
}

/// Adds what no one block can be charged with.
std::vector<BlockLoad> Schedule::finish_load_report(Stage& stage) {
  std::vector<BlockLoad> loads = std::move(stage.loads);
  std::erase_if(loads, [](const BlockLoad& load) { return load.box.empty(); });
  const auto steps = static_cast<double>(
      std::max<uint64_t>(stage.state - std::exchange(load_report_state_, stage.state), 1));
  const auto grid_bytes = static_cast<double>(stage.transition->to->voxels().memory_bytes() + solver_bytes_);
  double block_seconds = 0, voxels = 0;
  for (const auto& grid : rules_.model->world.grids)
    voxels += 1.0 * grid.voxels[0] * grid.voxels[1] * grid.voxels[2];
  for (const BlockLoad& load : loads) block_seconds += load.seconds;
  for (BlockLoad& load : loads) {
    const double share = volume(load.box) / volume(stage.transition->region_after);
    if (block_seconds > 0) load.seconds *= 1 + exchange_seconds_ / steps / block_seconds;
    load.seconds += share * solver_seconds_ / steps;
    load.counts.of[WorkCounts::voxels] =
        static_cast<float>(voxels * volume(load.box) / volume(rules_.model->domain.box()));
    load.bytes += static_cast<uint64_t>(share * grid_bytes);
  }
  exchange_seconds_ = solver_seconds_ = 0;
  return loads;
}

}  // namespace halo
