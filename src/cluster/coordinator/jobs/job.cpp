#include "cluster/coordinator/jobs/job.hpp"

namespace halo {
namespace {

/// A leaver that does load its model hands its space over in the usual way, which allows for the memory.
constexpr Duration time_for_leavers_to_load = 5s;

}  // namespace

Job::Job(const JobContext& context)
    : services_(context.services),
      registry_(context.registry),
      roster_(context.roster),
      custodian_(context.custodian),
      repairer_(context.repairer),
      collector_(context.collector),
      control_(context.control),
      changed_(context.changed),
      launcher_(services_, registry_, roster_, custodian_, context.probation, context.links, changed_) {}

void Job::note_fault(const Epoch& epoch, const std::string& reporter, const wire::Trouble& trouble) {
  if (trouble.kind() == wire::Trouble::FATAL) fatal_ = trouble.text();
  if (trouble.kind() == wire::Trouble::TOO_SMALL) {
    Shortage shortage{.text = trouble.text()};
    if (trouble.step() > epoch.first_step() + 1) shortage.pause_step = trouble.step() - 1;
    launcher_.note_shortage(run(), shortage, epoch.has_resized());
  }
  if (trouble.kind() == wire::Trouble::NOT_SAVED) launcher_.note_failed_save(epoch.save_bytes());
  launcher_.note_fault(control_.nodes(), reporter, trouble);
}

std::vector<const Member*> Job::nodes_in_setup() {
  if (!epoch() || epoch()->reached_step()) return {};
  std::vector<const Member*> nodes;
  for (const auto& [name, enrolment] : control_.nodes()) {
    const Member* member = roster_.find(name);
    if (member && member->latest.loaded_run() != run().id()) nodes.push_back(member);
  }
  return nodes;
}

bool Job::end_if_held_up_by_leavers(const Epoch& epoch) {
  const std::vector<const Member*> awaited = nodes_in_setup();
  const Duration now = services_.loop.now();
  const auto can_go = [&](const Member* member) {
    return member->leaving && !(epoch.vacates(member->name()) && launcher_.needs_draining_nodes(run()));
  };
  const bool waits = !awaited.empty() && std::ranges::all_of(awaited, can_go);
  awaits_leavers_since_ = waits ? std::optional(awaits_leavers_since_.value_or(now)) : std::nullopt;
  if (now - awaits_leavers_since_.value_or(now) < time_for_leavers_to_load || !registry_.idle()) return false;
  awaits_leavers_since_.reset();
  if (!launcher_.crew(run()).lack.empty()) return false;
  services_.log("epoch {} ends, since it waits only for the setup of nodes that are leaving", epoch.number());
  control_.end_epoch();
  set_states(registry_, awaited, NodeTable::RETIRED);
  return true;
}

bool Job::end_if_halted(Epoch& epoch, uint64_t step) {
  if (!epoch.shortage()) launcher_.note_fit();
  if (!epoch.halts_at(step) && step < run().definition().steps()) return false;
  if (epoch.shortage()) launcher_.note_shortage(run(), *epoch.shortage(), epoch.has_resized());
  control_.end_epoch();
  return true;
}

}  // namespace halo
