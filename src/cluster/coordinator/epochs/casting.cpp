#include "cluster/coordinator/epochs/casting.hpp"

#include "balance/first_layout.hpp"
#include "cluster/coordinator/epochs/epoch.hpp"
#include "cluster/memory.hpp"
#include "cluster/replay_script.hpp"

namespace halo {
namespace {

constexpr size_t most_lost_nodes = 8;
/// One alone would take as long as a rollback. Past the most, the heir's checks set the pace.
constexpr size_t least_stand_ins = 2, most_stand_ins = 32;
/// With fewer, a stand-in's step is mostly its frames.
constexpr uint64_t least_blocks_of_stand_in = 2, usual_block_agents = 10'000;
/// In their last step the stand-ins' agents are in frames too, at the heir and at the hosts.
constexpr double heirs_room_per_byte = 1.5, hosts_room_per_byte = 3;
/// A machine that is replaced at once comes within a second or two. A rollback would begin that much later.
constexpr double longest_wait_for_heir_seconds = 2.5, share_of_rollback_to_wait = 0.5,
                 steps_in_a_restore = 20;

double room_on(const Member& member) {
  return static_cast<double>(memory_budget(member.status().memory_limit_bytes()));
}

const wire::Held::Start* start_at(const Member& member, uint64_t step) {
  const auto& starts = member.latest.held().starts();
  const auto found = std::ranges::find(starts, step, &wire::Held::Start::step);
  return found != starts.end() ? &*found : nullptr;
}

/// The places of the nodes that are to be replayed, and what the others tell.
struct Survey {
  std::vector<uint32_t> lost, survivors;
  uint64_t reached_step = UINT64_MAX;  ///< by every survivor
  uint64_t region_agents = 0;          ///< these three are the greatest of any
  double region_bytes = 0, step_seconds = 0;
};

/// A node whose logs begin too late, as an heir's do at first, is replayed too.
Survey survey_of(const std::vector<const Member*>& nodes, uint64_t step) {
  Survey survey;
  for (uint32_t place = 0; place < nodes.size(); ++place) {
    const Member* member = nodes[place];
    const bool survives = member != nullptr && start_at(*member, step) != nullptr;
    (survives ? survey.survivors : survey.lost).push_back(place);
    if (!survives) continue;
    const wire::Held& held = member->latest.held();
    survey.reached_step = std::min(survey.reached_step, held.reached_step());
    survey.region_agents = std::max(survey.region_agents, held.agents());
    survey.region_bytes = std::max(survey.region_bytes, static_cast<double>(held.memory_bytes()));
    survey.step_seconds = std::max(survey.step_seconds, held.step_seconds());
  }
  return survey;
}

/// So many for each lost node, the strongest first. The coordinator has other work.
std::vector<uint32_t> hosts_of(const Survey& survey, const std::vector<const Member*>& nodes,
                               const RunDefinition& definition, size_t& each) {
  const uint64_t block_agents =
      definition.block_agents() != 0 ? definition.block_agents() : usual_block_agents;
  const size_t useful = std::clamp<size_t>(survey.region_agents / (least_blocks_of_stand_in * block_agents),
                                           least_stand_ins, most_stand_ins);
  for (each = std::min(useful, survey.survivors.size() / survey.lost.size()); each >= least_stand_ins;
       --each) {
    std::vector<uint32_t> hosts = survey.survivors;
    std::erase_if(hosts, [&](uint32_t place) {
      const auto own_bytes = static_cast<double>(nodes[place]->latest.held().memory_bytes());
      return own_bytes + hosts_room_per_byte * survey.region_bytes / static_cast<double>(each) >
             room_on(*nodes[place]);
    });
    std::ranges::stable_sort(hosts, std::greater(),
                             [&](uint32_t place) { return nodes[place]->status().threads(); });
    if (hosts.size() >= each * survey.lost.size()) return hosts;
  }
  return {};
}

/// Puts an heir in each empty place of `nodes`, or says why it cannot. A node that has come back keeps its
/// own.
std::string fill_places(std::vector<const Member*>& nodes, const Survey& survey,
                        const wire::Topology& topology, const std::vector<const Member*>& candidates) {
  std::vector<const Member*> free = candidates;
  const std::set<const Member*> stepping(nodes.begin(), nodes.end());
  std::erase_if(free, [&](const Member* member) { return stepping.contains(member) || member->leaving; });
  const double needed_bytes = heirs_room_per_byte * survey.region_bytes;
  const size_t too_small =
      std::erase_if(free, [&](const Member* member) { return room_on(*member) < needed_bytes; });
  for (const bool keeps_name : {true, false}) {
    for (const uint32_t place : survey.lost) {
      const auto heir = std::ranges::find_if(free, [&](const Member* member) {
        return !keeps_name || member->name() == topology.replicas(static_cast<int>(place)).name();
      });
      if (nodes[place] != nullptr || heir == free.end()) continue;
      nodes[place] = *heir;
      free.erase(heir);
    }
  }
  if (std::ranges::count(nodes, nullptr) == 0) return "";
  if (too_small == 0) return "no machine has come to take a lost node's place";
  return fmt::format("a machine that could take a lost node's place lacks room for {:.1f} MiB of state",
                     mebibytes(needed_bytes));
}

/// The order was for other replicas. Its segment repeats no earlier one, since the lost node has taken its
/// rows of that away.
void amend(wire::Plan& order, uint32_t nodes) {
  order.clear_places();
  order.clear_used_pairs();
  for (auto* places : {order.mutable_last_resorts(), order.mutable_draining_nodes()})
    places->erase(
        std::remove_if(places->begin(), places->end(), [&](uint32_t place) { return place >= nodes; }),
        places->end());
  if (order.has_segment()) order.set_recorded_from(order.segment().step());
}

}  // namespace

void Casting::note_end(const Epoch& epoch) {
  if (!epoch.loads().empty()) loads_ = epoch.loads();
  const SaveTracker::Save* save = epoch.saves().save();
  const bool is_unfinished = save && save->stage != SaveTracker::Save::Stage::taken &&
                             save->state.manifest.id.epoch == epoch.number();
  unfinished_ = is_unfinished ? std::optional(save->state.manifest.id) : std::nullopt;
}

/// Readers take any manifest that is named for a save. One with the lost node's shards, beside one with its
/// heir's, could make a saved step look as if it lacked copies, or a segment lack rows. None is written
/// before every node has reported its part.
bool Casting::may_have_manifest(const Adoption& adoption, uint64_t run) const {
  if (!adoption.has_save) return false;
  const wire::Plan& order = adoption.agenda().save();
  if (order.epoch() == adoption.message.last_epoch() &&
      unfinished_ == SaveId{run, order.snapshots(0), order.epoch()})
    return false;
  return std::ranges::all_of(adoption.nodes.nodes, [&](const Member* member) {
    return member == nullptr || member->latest.held().reported_save() >= order.snapshots(0);
  });
}

std::string Casting::cast(Adoption& adoption, const Facts& facts) {
  time_for_heir_ = {};
  const uint64_t step = facts.source.step;
  std::vector<const Member*>& nodes = adoption.nodes.nodes;
  const Survey survey = survey_of(nodes, step);
  // A node that is left out may be what keeps failing, and the logs and ghosts of the others came from it.
  for (const uint32_t place : survey.lost) {
    const std::string& name = adoption.agenda().topology().replicas(static_cast<int>(place)).name();
    const Member* member = facts.membership.find(name);
    if (nodes[place] == nullptr && member != nullptr &&
        (member->latest.has_held() || member->latest.last_part().epoch() == adoption.message.last_epoch()))
      return fmt::format("node {} is not to step", name);
  }
  if (!can_be_replayed(facts.model))
    return "a region of a model with a solver, or with no longest_move, cannot be replayed";
  if (std::ranges::any_of(facts.run.deaths(), [&](const Death& death) { return death.step() > step; }))
    return "the model may be what ends nodes";
  if (survey.lost.size() > most_lost_nodes) return "too many are lost, or lack the logs since the last save";
  size_t each = 0;
  const std::vector<uint32_t> hosts = hosts_of(survey, nodes, facts.run.definition(), each);
  if (hosts.empty()) return "too few have the logs and the memory to replay a lost region";
  if (survey.reached_step <= step) return "they have made no step since the last save";
  if (may_have_manifest(adoption, facts.run.id()))
    return "the last save may be complete with the lost node's part";

  wire::Agenda& agenda = *adoption.message.mutable_agenda();
  wire::Topology& topology = *agenda.mutable_topology();
  wire::Replay& replay = *adoption.message.mutable_replay();
  replay.set_last_step(survey.reached_step);
  replay.set_has_introductions(start_at(*nodes[survey.survivors.front()], step)->has_introductions());
  if (topology.steppers().empty()) *topology.mutable_steppers() = topology.nodes();
  const std::vector<Box> regions = layouts_of(agenda).at(survey.reached_step)->regions();
  agenda.clear_lost_nodes();
  for (auto host = hosts.begin(); const uint32_t place : survey.lost) {
    wire::Replay::Lost& lost = *replay.add_lost();
    lost.set_node(topology.nodes(static_cast<int>(place)));
    lost.set_heir(std::exchange(adoption.next_heir, adoption.next_heir + 1 + each));
    topology.set_steppers(static_cast<int>(place), lost.heir());
    agenda.add_lost_nodes(topology.replicas(static_cast<int>(place)).name());
    std::vector<const Member*> its_hosts;
    for (; its_hosts.size() < each; ++host) {
      lost.add_hosts(topology.nodes(static_cast<int>(*host)));
      its_hosts.push_back(nodes[*host]);
    }
    lost.set_cells(string_of(cells_for(regions.at(lost.node()), its_hosts, facts).serialise()));
  }
  for (const uint32_t place : survey.survivors) {
    const wire::Held::Start& start = *start_at(*nodes[place], step);
    if (start.has_introductions() != replay.has_introductions())
      return "their steppers began at different steps";
    for (const wire::Testimony& testimony : start.testimonies()) {
      const auto lost =
          std::ranges::find(*replay.mutable_lost(), testimony.node(), &wire::Replay::Lost::node);
      if (lost == replay.lost().end()) continue;
      // The heir would cut its far frames elsewhere, so it could not send only the rest.
      if (!testimony.is_whole()) return "one has had only some of the lost node's frames for a step";
      // A lost coordinator may have had a plan that nobody else has, and the next may be another.
      if (std::max(testimony.near_through(), testimony.far_through()) > agenda.through_step())
        return "the lost node has gone further than they were told to";
      *lost->add_testimonies() = testimony;
      lost->mutable_testimonies()->rbegin()->set_node(topology.nodes(static_cast<int>(place)));
    }
  }

  if (std::string lack = fill_places(nodes, survey, topology, facts.candidates); !lack.empty()) {
    const double steps = static_cast<double>(survey.reached_step - step) + steps_in_a_restore;
    time_for_heir_ = duration_cast<Duration>(
        std::min(longest_wait_for_heir_seconds, share_of_rollback_to_wait * steps * survey.step_seconds) *
        1s);
    return lack;
  }

  std::vector<std::string> names;
  for (const Member* member : nodes) names.push_back(member->name());
  const std::set<std::string> listed(names.begin(), names.end());
  const auto is_out = [&](const std::string& name) { return !listed.contains(name); };
  if (const WorkerSet team = worker_set_without(facts.membership, facts.run.definition(), is_out, true);
      !team.lack.empty())
    return team.lack;
  adoption.nodes.replicas = team_of(names, facts.membership, facts.run.definition(), {}).replicas;
  *topology.mutable_replicas() = wire::encode(*adoption.nodes.replicas);
  amend(*agenda.mutable_save(), topology.nodes_size());
  agenda.set_lost_epoch(adoption.message.last_epoch());
  return "";
}

bool Casting::awaits_heir(Duration now) {
  if (time_for_heir_ == Duration()) return false;
  if (!awaits_since_) awaits_since_ = now;
  return now < *awaits_since_ + time_for_heir_;
}

Layout Casting::cells_for(const Box& region, const std::vector<const Member*>& hosts,
                          const Facts& facts) const {
  // The cells are filled evenly with bytes, so those stand for the work here.
  Loads loads;
  const auto add = [&](const Box& box, double work) {
    if (const Load part = Load{.box = box, .bytes = work}.clipped(region); part.bytes > 0)
      loads.push_back(part);
  };
  for (const Load& load : loads_) add(load.box, load.work * 1e12);
  if (loads.empty() && facts.source.manifest) {
    for (const Shard& shard : facts.source.manifest->shards)
      add(intersection(shard.box, facts.model.domain.box()), static_cast<double>(shard.bytes));
  }
  if (loads.empty())
    loads.push_back({.box = region.empty() ? facts.model.domain.box() : region, .bytes = 1e12});
  std::vector<Capacity> shares;
  for (const Member* host : hosts)
    shares.push_back({.memory_bytes = uint64_t{std::max(1U, host->status().threads())} << 20});
  return evenly_filled(facts.model.domain, std::move(loads), shares);
}

}  // namespace halo
