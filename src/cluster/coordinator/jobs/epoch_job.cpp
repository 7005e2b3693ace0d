#include "cluster/coordinator/jobs/epoch_job.hpp"

namespace halo {
namespace {

/// A draining node that does load its model hands its space over in the usual way, which allows for the
/// memory.
constexpr Duration time_for_draining_nodes_to_load = 5s;

}  // namespace

EpochJob::EpochJob(const JobContext& context)
    : services_(context.services),
      registry_(context.registry),
      membership_(context.membership),
      replica_index_(context.replica_index),
      reconciler_(context.reconciler),
      collector_(context.collector),
      control_(context.control),
      changed_(context.changed),
      launcher_(services_, registry_, membership_, replica_index_, context.links, changed_) {}

void EpochJob::note_fault(const Epoch& epoch, const std::string& reporter, const wire::FaultReport& report) {
  if (report.kind() == wire::FaultReport::FATAL) fatal_ = report.text();
  if (report.kind() == wire::FaultReport::TOO_SMALL) {
    Shortage shortage{.text = report.text()};
    if (report.step() > epoch.first_step() + 1) shortage.pause_step = report.step() - 1;
    if (report.step() == epoch.first_step() + 1) shortage.crowded_step = report.step();
    launcher_.note_shortage(run(), shortage, epoch.has_resized());
  }
  if (report.kind() == wire::FaultReport::NOT_SAVED) {
    const std::optional<SaveId> segment = last_segment_of(run());
    const uint64_t rows_bytes =
        segment ? replica_index_.bytes_of(*segment) * epoch.saves().redundancy().copies : 0;
    launcher_.note_failed_save(epoch.saves().bytes() + rows_bytes);
  }
  launcher_.note_fault(control_.nodes(), reporter, report,
                       epoch.planner().window().least_time_of_step(services_.loop.now()));
}

std::vector<const Member*> EpochJob::nodes_in_setup() {
  if (!epoch() || epoch()->reached_step()) return {};
  std::vector<const Member*> nodes;
  for (const auto& [name, session] : control_.nodes()) {
    const Member* member = membership_.find(name);
    if (member && member->latest.loaded_run() != run().id()) nodes.push_back(member);
  }
  return nodes;
}

bool EpochJob::end_if_held_up_by_draining_nodes(const Epoch& epoch) {
  std::vector<const Member*> awaited = nodes_in_setup();
  const Duration now = services_.loop.now();
  const auto can_go = [&](const Member* member) {
    return member->leaving &&
           !(epoch.roster().is_leaving(member->name()) && launcher_.needs_draining_nodes(run()));
  };
  const bool waits = !awaited.empty() && std::ranges::all_of(awaited, can_go);
  awaits_draining_nodes_since_ =
      waits ? std::optional(awaits_draining_nodes_since_.value_or(now)) : std::nullopt;
  if (now - awaits_draining_nodes_since_.value_or(now) < time_for_draining_nodes_to_load || !registry_.idle())
    return false;
  awaits_draining_nodes_since_.reset();
  if (!launcher_.worker_set(run()).lack.empty()) return false;
  services_.log("epoch {} ends, since it waits only for the setup of nodes that are leaving", epoch.number());
  control_.end_epoch();
  std::erase_if(awaited, std::mem_fn(&Member::has_notice));
  set_states(registry_, awaited, NodeTable::RETIRED);
  return true;
}

bool EpochJob::end_if_halted(Epoch& epoch, uint64_t step) {
  if (!epoch.shortage()) launcher_.note_fit();
  if (!epoch.planner().halts_at(step) && step < run().definition().steps()) return false;
  if (epoch.shortage()) launcher_.note_shortage(run(), *epoch.shortage(), epoch.has_resized());
  control_.end_epoch();
  return true;
}

}  // namespace halo
