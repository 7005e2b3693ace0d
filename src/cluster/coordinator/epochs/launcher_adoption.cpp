// The launcher's part in an adoption: whom it waits for, and whether the epoch adopts the steppers. And what
// it notes of any launch.
#include "cluster/coordinator/epochs/launcher.hpp"

namespace halo {
namespace {

constexpr Duration time_for_old_coordinator = 1s;

}  // namespace

/// For a new coordinator.
bool Launcher::has_heard_last_epoch() {
  size_t absent = absent_nodes();
  bool has_resigned = false;
  for (const auto& [name, member] : membership_.members()) {
    const wire::Held& held = member.latest.held();
    if (!member.latest.has_held() || held.epoch() != registry_.metadata().epoch()) continue;
    has_resigned |= member.leaving;
    // A spare that coordinates knows only the number of nodes, and spares may make that up before the last
    // has come.
    const wire::Topology& topology = held.agenda().topology();
    const auto is_absent = [this](const wire::Replica& node) {
      return membership_.find(node.name()) == nullptr;
    };
    const auto nodes = topology.replicas().begin();
    absent = std::max<size_t>(absent, std::count_if(nodes, nodes + topology.nodes_size(), is_absent));
  }
  if (absent == 0) return true;
  // If just one node is absent, it is most likely the old coordinator, unless that is here and leaving. It
  // may have lost only the store, and so cannot look its successor up.
  if (absent == 1) membership_.invite_absentees();
  if (absent == 1 && !has_resigned && membership_.since_last_arrival() > time_for_old_coordinator)
    return true;
  // The others may still trust the old one, so they get as long to be heard as any member does.
  return membership_.settled() &&
         membership_.since_opening() > longest_silence(registry_.metadata().epoch_nodes());
}

/// Draining nodes step on, and then leave as they do in any epoch. It also returns true, with no launch,
/// while it waits a moment for a lost node's replacement.
bool Launcher::adopts(const RunMetadata& run, const StoredState* unannounced_checkpoint, const Source& source,
                      VanishingWatch::Finding& finding, Verdict& verdict) {
  why_not_adopted_.clear();
  const auto holds = [](const auto& entry) { return entry.second.latest.has_held(); };
  if (&run != registry_.active_run() || !run.stepping() || finding.single_steps || !shortage_.empty() ||
      shortages_.pause_after(source.step) || std::ranges::none_of(membership_.members(), holds))
    return false;
  const WorkerSet able = chooser_.choose(run, /*with_draining=*/true);
  std::shared_ptr<Adoption> adoption =
      chooser_.has_broken_link(able)
          ? nullptr
          : find_adoption(run, registry_.metadata().epoch(), able, source, why_not_adopted_);
  if (adoption && std::ranges::count(adoption->nodes.nodes, nullptr) != 0) {
    std::vector<const Member*> candidates = able.nodes;
    for (const auto* names : {&chooser_.reserves().spares, &chooser_.reserves().suspects}) {
      for (const std::string& name : *names) {
        if (std::ranges::count(able.nodes, membership_.find(name)) == 0)
          candidates.push_back(membership_.find(name));
      }
    }
    why_not_adopted_ =
        casting_.cast(*adoption, {*services_.models.model(), run, source, membership_, candidates});
    if (casting_.awaits_heir(services_.loop.now())) return true;
    if (!why_not_adopted_.empty()) adoption.reset();
  }
  if (!adoption) {
    chooser_.choose(run, needs_draining_nodes(run));  // It tells of the nodes that its last choice left out.
    return false;
  }
  verdict.launch = launch_on(adoption->nodes, run, source, unannounced_checkpoint, membership_.speeds());
  verdict.launch->adoption = adoption;
  verdict.launch->draining.clear();
  if (adoption->replays()) {
    // A second replay needs a stored state since the first, so one that keeps failing cannot stop the run.
    for (const std::string& name : chooser_.reserves().suspects) {
      if (std::ranges::count(adoption->nodes.nodes, membership_.find(name)) != 0)
        membership_.suspects().release({Suspect::node, name}, services_.loop.now());
    }
    verdict.rollback = cause_.empty() ? "the coordinator was lost" : cause_;
    if (verdict.launch->send_plugin) verdict.launch->stored_plugin = models_.stored_plugin_of(run);
  }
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
  casting_.stop_waiting();
  blame_.note_launch([&](const std::string& name) { return verdict.nodes.contains(name); });
  chooser_.note_launch(chosen);
}

}  // namespace halo
