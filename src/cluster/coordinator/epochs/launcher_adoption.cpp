// The launcher's last decision: whether the epoch adopts the running steppers. And what it notes of any
// launch.
#include "cluster/coordinator/epochs/launcher.hpp"

namespace halo {

/// Draining nodes step on, and then leave as they do in any epoch.
bool Launcher::adopts(const RunMetadata& run, const StoredState* unannounced_checkpoint, const Source& source,
                      VanishingWatch::Finding& finding, Verdict& verdict) {
  why_not_adopted_.clear();
  const auto holds = [](const auto& entry) { return entry.second.latest.has_held(); };
  if (&run != registry_.active_run() || !run.stepping() || finding.single_steps || !shortage_.empty() ||
      shortages_.pause_after(source.step) || std::ranges::none_of(membership_.members(), holds))
    return false;
  const WorkerSet able = chooser_.choose(run, /*with_draining=*/true);
  const std::shared_ptr<const Adoption> adoption =
      chooser_.has_broken_link(able)
          ? nullptr
          : find_adoption(run, registry_.metadata().epoch(), able, source, why_not_adopted_);
  if (!adoption) {
    chooser_.choose(run, needs_draining_nodes(run));  // It tells of the nodes that its last choice left out.
    return false;
  }
  verdict.launch = launch_on(adoption->nodes, run, source, unannounced_checkpoint, membership_.speeds());
  verdict.launch->adoption = adoption;
  verdict.launch->draining.clear();
  missing_since_.reset();
  note_lack_of_nodes(false);
  note_launch(run, adoption->nodes, finding, verdict);
  return true;
}

void Launcher::note_launch(const RunMetadata& run, const WorkerSet& chosen, VanishingWatch::Finding& finding,
                           Verdict& verdict) {
  for (const Member* member : chosen.nodes) verdict.nodes[member->name()] = member->session;
  shortages_.note_launch(room_bytes(run));
  verdict.suspicions = {
      run.unexplained_faults() + (unexplained_epoch_ == registry_.metadata().epoch() ? 1 : 0),
      std::move(finding.vanishings)};
  has_launched_ = true;
  damaged_messages_.clear();
  for (const auto& [name, member] : membership_.members())
    damaged_messages_[name] = member.latest.damaged_messages();
  relay_.reset();
  blame_.note_launch([&](const std::string& name) { return verdict.nodes.contains(name); });
  chooser_.note_launch(chosen);
}

}  // namespace halo
