#include "cluster/coordinator/epochs/adoption.hpp"

#include "cluster/id_set.hpp"
#include "recording/segments.hpp"

namespace halo {
namespace {

const wire::Held* furthest_held(const RunMetadata& run, const WorkerSet& able) {
  const wire::Held* furthest = nullptr;
  for (const Member* member : able.nodes) {
    const wire::Held& held = member->latest.held();
    if (held.has_agenda() && held.run() == run.id() &&
        (!furthest ||
         std::pair(held.epoch(), held.plans()) > std::pair(furthest->epoch(), furthest->plans())))
      furthest = &held;
  }
  return furthest;
}

/// Says what keeps an epoch that opens at the source's step from going on with that agenda, if anything does.
std::string flaw_in(const wire::Agenda& agenda, const RunMetadata& run, const Source& source) {
  if (source.step < last_saved_step(run)) return "a saved step must be recomputed";
  // A node that has left has taken its reports of those steps away.
  if (agenda.topology().first_step() > source.step) return "nodes have joined or left since the last save";
  const wire::Plan& order = agenda.save();
  const std::optional<uint64_t> saved =
      order.snapshots().empty() ? std::nullopt : std::optional(order.snapshots(0));
  const uint64_t steps = run.definition().steps();
  if (agenda.through_step() > steps || (agenda.through_step() == steps && saved != steps))
    return "the last step was changed";
  const bool is_under_way = saved > source.step;
  if (saved && !is_under_way &&
      !(source.manifest && source.manifest->id == SaveId{run.id(), *saved, order.epoch()}))
    return "their first state has yet to be saved";
  // The files of a closed epoch's unlisted saves and segments may have been deleted.
  if ((is_under_way && contains(run.closed_epochs(), order.epoch())) ||
      contains(run.closed_epochs(), agenda.segment_epoch()))
    return "their save has been given up";
  if (!agenda.has_records_from()) return "";
  const uint64_t unlisted =
      is_under_way && order.has_segment() ? order.segment().step() : agenda.records_from();
  const auto is_whole = [](const SaveId&) { return true; };
  if (first_lacking(run.recording(), run.id(), source.step + 1, is_whole) < unlisted)
    return "rows that they have recorded are not listed";
  return "";
}

bool has_restarted(const wire::Heartbeat& latest, uint64_t last_epoch) {
  return !latest.has_held() && latest.last_part().epoch() != last_epoch;
}

bool is_prefix_of(const wire::Held& furthest, const wire::Held& held) {
  return held.run() == furthest.run() && held.origin_epoch() == furthest.origin_epoch() &&
         held.epoch() <= furthest.epoch() && held.plans() <= furthest.plans() &&
         held.topology_version() == furthest.topology_version();
}

}  // namespace

bool spares_steppers(wire::FaultReport::Kind kind) {
  return kind == wire::FaultReport::BROKEN_LINK || kind == wire::FaultReport::UNREACHABLE ||
         kind == wire::FaultReport::UNEXPLAINED;
}

std::shared_ptr<Adoption> find_adoption(const RunMetadata& run, uint64_t last_epoch, const WorkerSet& able,
                                        const Source& source, std::string& why_not) {
  const wire::Held* furthest = furthest_held(run, able);
  if (!furthest) return nullptr;
  // An epoch that no node has heard of may have been for another model, or have closed theirs.
  why_not = furthest->epoch() != last_epoch ? "they have missed an epoch"
                                            : flaw_in(furthest->agenda(), run, source);
  if (!why_not.empty()) return nullptr;

  const wire::Topology& topology = furthest->agenda().topology();
  auto adoption = std::make_shared<Adoption>(Adoption{
      .origin_epoch = furthest->origin_epoch(),
      .plans = furthest->plans(),
      .since_save = duration_cast<Duration>(std::clamp(furthest->seconds_since_save(), 0.0, 1e6) * 1s),
      .has_save = !furthest->agenda().save().snapshots().empty() &&
                  furthest->agenda().save().snapshots(0) > source.step,
      .nodes = {.replicas = wire::decode(topology.replicas()),
                .redundancy = {topology.copies(), run.definition().share_machines()}}});
  std::map<std::string_view, const Member*> members;
  for (const Member* member : able.nodes) members.emplace(member->name(), member);
  for (const Replica& node : *adoption->nodes.replicas) {
    if (std::ssize(adoption->nodes.nodes) == topology.nodes_size()) break;
    const auto member = members.find(node.name);
    if (member == members.end() || has_restarted(member->second->latest, last_epoch)) {
      adoption->nodes.nodes.push_back(nullptr);
      continue;
    }
    const wire::Held& held = member->second->latest.held();
    if (!is_prefix_of(*furthest, held) || held.first_kept_step() > source.step ||
        held.reached_step() < source.step) {
      why_not = fmt::format("node {} does not have all that it would need", node.name);
      return nullptr;
    }
    adoption->nodes.nodes.push_back(member->second);
    adoption->next_heir = std::max(adoption->next_heir, held.next_heir());
  }
  adoption->message.set_last_epoch(last_epoch);
  *adoption->message.mutable_agenda() = furthest->agenda();
  adoption->message.mutable_agenda()->mutable_topology()->set_first_step(source.step);
  return adoption;
}

}  // namespace halo
