#include "cluster/coordinator/drains.hpp"

#include "cluster/coordinator/admission.hpp"

namespace halo {
namespace {

using wire::Response;

/// The metadata needs two nodes, and two machines if it has had them.
bool can_keep_metadata_without(const Membership& membership, const Member& draining_node) {
  size_t nodes = 0;
  std::set<std::string> machines;
  for (const auto& [name, member] : membership.members()) {
    if (member.leaving || &member == &draining_node) continue;
    ++nodes;
    machines.insert(member.status().machine());
  }
  return nodes >= 2 && (machines.size() >= 2 || machines.contains(draining_node.status().machine()));
}

/// Whether the others have too few disks for the run's next step to be confirmed.
bool needs_disk_of(const RunMetadata& run, const Membership& membership, const Member& member) {
  if (run.phase() != RUN_ACTIVE || !membership.site(member.site)->counts_as_disk()) return false;
  Holders others;
  std::ranges::remove_copy(membership.sites(), std::back_inserter(others), membership.site(member.site));
  return count_of(others).disks < disks_needed(run);
}

bool needs_for_copies(const RunMetadata& run, const Membership& membership, const Member& member) {
  if (needs_disk_of(run, membership, member)) return true;
  const auto is_it = [&](const std::string& name) { return name == member.name(); };
  return std::ranges::count(choose_worker_set(membership, run.definition(), is_it).nodes, &member) > 0;
}

}  // namespace

Drains::Drains(const Services& services, Registry& registry, Membership& membership,
               const MetadataFileReplicator& replicator, Reconciler& reconciler, ReplayJob& replay_job,
               RunJob& run_job)
    : services_(services),
      registry_(registry),
      membership_(membership),
      replicator_(replicator),
      reconciler_(reconciler),
      replay_job_(replay_job),
      run_job_(run_job) {}

void Drains::advance() {
  for (const auto& [name, member] : membership_.members()) {
    if (const NodeTable::State state = listed_state(member); state != NodeTable::ACTIVE)
      membership_.ask_to_leave(name, state);
    if (member.has_notice() && !member.may_end) serve_notice(member);
  }
  issue_folder_ids();
  for (const auto& [name, member] : membership_.members()) {
    if (is_spare(member)) reconciler_.read_stand_ins(member);
  }
  if (!registry_.idle()) return;
  std::vector<const Member*> drained, retired;
  for (const auto& [name, member] : membership_.members()) {
    if (!member.leaving) continue;
    const bool awaits = awaits_retirement(member);
    if ((awaits || state_of(replicator_.nodes(), member.folder_key()) == NodeTable::RETIRED) &&
        has_stand_ins(member) && is_spare(member))
      drained.push_back(&member);
    if (awaits && member.is_retired()) retired.push_back(&member);
  }
  if (!drained.empty()) return set_states(registry_, drained, NodeTable::DRAINED);
  if (!retired.empty()) return set_states(registry_, retired, NodeTable::RETIRED);
  if (registry_.metadata().nodes().rows_size() > 2 * node_rows_in_metadata &&
      replicator_.is_synced(forgotten_list, /*counts_draining_nodes=*/false))
    registry_.change(
        [](Metadata& metadata) { keep_latest_rows(*metadata.mutable_nodes(), node_rows_in_metadata); });
}

NodeTable::State Drains::listed_state(const Member& member) const {
  const NodeTable& table = replicator_.nodes();
  if (table.rows().empty()) return NodeTable::ACTIVE;
  return std::max({state_of(table, member.folder_key()), state_left_by_blank_folder(table, member.name()),
                   state_of(table, folder_key_under(member.latest.folder_id(), member.name()))});
}

/// The node ends whether or not the others can do without it. If they cannot, the run saves first.
void Drains::serve_notice(const Member& member) {
  const RunMetadata* active = registry_.active_run();
  const bool can_leave = can_keep_metadata_without(membership_, member) &&
                         !(active && needs_for_copies(*active, membership_, member));
  if ((can_leave || member.leaving) && leaves_unlisted(member))
    membership_.ask_to_leave(member.name(), NodeTable::DRAINING);
  if (membership_.settled() && (!can_leave || run_job_.needs_memory_of(member)))
    membership_.have_end_after_save(member.name());
  if (!registry_.idle()) return;
  const bool is_saved = !run_job_.step() && (!active || replicator_.is_durable(*active));
  if (member.ends_after_save ? is_saved && (!can_leave || member.latest.released())
                             : is_spare(member) && has_stand_ins(member))
    membership_.let_end(member.name());
}

/// Folders with one id are copies of an image, and nobody keeps that id, so further copies are in service
/// too. But a node that has come back under another name is listed twice until its old self is found silent.
void Drains::issue_folder_ids() {
  if (services_.loop.now() < next_look_at_ids_) return;
  next_look_at_ids_ = services_.loop.now() + tick_period;
  std::map<uint64_t, const Member*> owners;
  for (const auto& [name, member] : membership_.members()) {
    const uint64_t id = member.latest.folder_id();
    const Member& owner = *owners.try_emplace(id, &member).first->second;
    const bool is_shared = &owner != &member && owner.heard > member.arrived && member.heard > owner.arrived;
    if (id == 0 || is_shared) membership_.issue_folder_id(name, new_folder_id(services_.random()));
    if (is_shared) membership_.issue_folder_id(owner.name(), new_folder_id(services_.random()));
  }
}

Response::Outcome Drains::drain(const wire::Request& request, Response& response) {
  const std::string& node = request.drain();
  const Member* member = membership_.find(node) ? membership_.find(node) : membership_.at(node);
  // Nothing is done until the request names the folder. A client that had not heard which folder it drains
  // would ask again by the name alone, and drain the node that has taken that name since.
  if (member && !request.has_folder_key()) {
    if (member->leaving || has_own_folder_id(*member)) response.set_folder_key(member->folder_key());
    return Response::NOT_YET;
  }
  if (member && member->folder_key() != request.folder_key() && !member->leaving) {
    return say(response, Response::BAD_INPUT,
               fmt::format("node {} has another data folder than when this drain was asked for: repeat the "
                           "drain if that one is to leave too",
                           node));
  }
  if (member && member->leaving) response.set_folder_key(member->folder_key());
  if (member && request.has_seconds_left() && why_refused(*member).empty()) {
    membership_.set_deadline(member->name(), request.seconds_left());
    if (!member->leaving) begin(*member);  // Nodes may keep arriving until the deadline.
  }
  if (!membership_.settled()) return Response::NOT_YET;
  if (!member) return say(response, Response::BAD_INPUT, fmt::format("no node {} is in the cluster", node));
  // A change that is under way may list shards that count on the node.
  if (registry_.idle() && is_drained(*member)) return Response::GRANTED;
  if (!member->leaving || leaves_unlisted(*member)) {
    if (const std::string what = why_refused(*member); !what.empty()) {
      return say(response, Response::REFUSED,
                 fmt::format("without node {} too few machines would be left for {}", node, what));
    }
    begin(*member);
  } else if (const std::string text = obstacle(*member); !text.empty()) {
    return say(response, Response::NOT_YET, text);
  }
  response.set_is_at_work(true);
  return say(response, Response::NOT_YET,
             fmt::format("moving the work and the copies of node {}{}", node,
                         member->latest.released() ? "" : ", and its part in keeping the metadata of runs"));
}

/// What the other members are too few for, or nothing.
std::string Drains::why_refused(const Member& member) const {
  for (const RunMetadata& run : registry_.metadata().runs()) {
    if (needs_for_copies(run, membership_, member)) return fmt::format("the copies of run {}", run.id());
  }
  return can_keep_metadata_without(membership_, member) ? "" : "the metadata of runs";
}

bool Drains::has_own_folder_id(const Member& member) const {
  const auto shares_id = [&](const auto& other) {
    return &other.second != &member && other.second.folder_key() == member.folder_key();
  };
  return member.latest.folder_id() != 0 && !member.awaits_folder_id() &&
         std::ranges::none_of(membership_.members(), shares_id);
}

/// Does nothing until the member has a folder id of its own, and the registry is idle.
void Drains::begin(const Member& member) {
  if (!registry_.idle() || !has_own_folder_id(member)) return;
  // A cluster is bootstrapped by its first submission, and not by this.
  if (registry_.metadata().version() == 0) return membership_.ask_to_leave(member.name(), NodeTable::RETIRED);
  // A run that stands still even with the node has no claim on it.
  set_states(registry_, {&member}, run_job_.waits_for_machines() ? NodeTable::RETIRED : NodeTable::DRAINING);
}

/// What the operator must mend before the drain can end, or nothing.
std::string Drains::obstacle(const Member& member) {
  const std::string& node = member.name();
  const Reconciler::Ties ties = reconciler_.ties_of(member);
  if (!ties.unreadable.empty()) {
    return fmt::format(
        "node {} cannot read its copy of {}, which cannot be recomputed and is on no "
        "other node: make that file readable, or forget its run",
        node, ties.unreadable);
  }
  if (!member.inventory.doubt().empty()) {
    return fmt::format(
        "node {} cannot tell which copies it has, since {}; it stays until that is mended, "
        "or all that is kept has enough copies elsewhere",
        node, member.inventory.doubt());
  }
  if (run_job_.needs_memory_of(member)) {
    return fmt::format(
        "the other nodes lack the memory for the region of node {}: add a machine, or stop the run", node);
  }
  if (member.is_retired() && member.latest.released() && !is_listed_safely(member))
    return "a node's disk has not taken the file `drained`, so the disks of two other machines must note its "
           "drain";
  if (!ties.failure.empty()) {
    return fmt::format(
        "the copies of node {} cannot be moved ({}): mend that, add a machine, or forget a run", node,
        ties.failure);
  }
  if (const std::string awaited = node_in_setup(); !awaited.empty()) {
    return fmt::format(
        "node {} is still in the model's setup; if it is stuck there, drain it or stop the run", awaited);
  }
  if (member.status().free_disk_bytes() != 0 || ties.run_with_lost_file == 0) return "";
  return fmt::format(
      "the disk of node {} does not answer, and may hold a shard of run {} that is on no "
      "other node: mend the disk, or forget that run",
      node, ties.run_with_lost_file);
}

/// One for which an epoch is waiting, or nothing.
std::string Drains::node_in_setup() {
  if (run_job_.is_in_own_setup()) return services_.name;
  for (EpochJob* job : std::initializer_list<EpochJob*>{&run_job_, &replay_job_}) {
    if (const auto nodes = job->nodes_in_setup(); !nodes.empty()) return nodes.front()->name();
  }
  return "";
}

/// Until a roll call is answered, the inventories may lack the copies of the last save.
bool Drains::is_spare(const Member& member) {
  if (!membership_.roll_answered() || !member.leaving || !member.latest.released()) return false;
  const Reconciler::Ties ties = reconciler_.ties_of(member);
  // A node that only has notice keeps its folder, and ends whether or not another disk comes.
  if (ties.is_needed_disk && !leaves_unlisted(member)) return false;
  return member.name() != services_.name && !run_job_.needs(member) && !replay_job_.has_work() &&
         ties.is_known && !ties.needs_copies && replicator_.can_spare(member);
}

/// A folder that has the file `drained` and no row gets one, unless that would found the cluster, or take
/// the place of a later row. So does one that is no longer blank, which frees its name.
bool Drains::awaits_retirement(const Member& member) const {
  const Metadata& metadata = registry_.metadata();
  if (leaves_unlisted(member)) return false;
  if (!member.latest.folder_is_blank() &&
      state_left_by_blank_folder(replicator_.nodes(), member.name()) != NodeTable::ACTIVE)
    return true;
  const NodeTable::State state = state_of(replicator_.nodes(), member.folder_key());
  if (state != NodeTable::ACTIVE) return state == NodeTable::DRAINING;
  return (metadata.version() != 0 && replicator_.nodes().rows_size() < most_node_rows) ||
         (member.latest.released() && member.latest.lacks_drain_mark());
}

/// Whether the drain would outlive the metadata.
bool Drains::is_listed_safely(const Member& member) const {
  return !member.latest.lacks_drain_mark() ||
         replicator_.is_synced(forgotten_list, /*counts_draining_nodes=*/false);
}

bool Drains::is_drained(const Member& member) {
  return is_spare(member) && !leaves_unlisted(member) && !awaits_retirement(member) &&
         is_listed_safely(member) && has_stand_ins(member);
}

bool Drains::shows_as_drained(const Member& member) {
  const bool was_drained = state_of(replicator_.nodes(), member.folder_key()) == NodeTable::DRAINED &&
                           member.latest.released() && is_listed_safely(member);
  return was_drained ? !membership_.settled() || !reconciler_.ties_of(member).has_last_copy
                     : is_drained(member);
}

bool Drains::has_stand_ins(const Member& member) {
  if (!member.leaving) return false;
  const Reconciler::Ties ties = reconciler_.ties_of(member);
  return ties.is_known && !ties.needs_copies && !ties.needs_reading &&
         (!ties.is_needed_disk || leaves_unlisted(member));
}

}  // namespace halo
