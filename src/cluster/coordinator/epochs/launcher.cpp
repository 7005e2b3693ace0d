#include "cluster/coordinator/epochs/launcher.hpp"

#include <fmt/ranges.h>

#include <numeric>

#include "cluster/coordinator/facts/disk_room.hpp"
#include "cluster/memory.hpp"

namespace halo {
namespace {

constexpr Duration time_for_replicas = 30s;
constexpr Duration time_for_disks = 5min, time_for_absent_disks = 1h;
/// Only a new epoch deletes what a failed save left behind, so full disks are tried again now and then.
constexpr Duration time_between_tries_of_full_disks = 100s;
constexpr Duration longest_lack_of_nodes = 20s;
constexpr uint32_t failed_saves_to_wait = 3;
/// A round under each of two coordinators. The fault at which the first passes its role on is not recorded.
constexpr uint32_t most_unexplained_faults = 2 * Blame::trials_in_a_round - 1;
constexpr Duration pause_after_faults = 30s, longest_pause_after_faults = 5min;
constexpr size_t most_nodes_named = 4;

/// Such as "node a was" or "nodes a, b were".
std::string subject_for(const std::vector<std::string>& nodes, const char* singular, const char* plural) {
  if (nodes.size() == 1) return fmt::format("node {} {}", nodes.front(), singular);
  if (nodes.size() > most_nodes_named) return fmt::format("{} nodes {}", nodes.size(), plural);
  return fmt::format("nodes {} {}", fmt::join(nodes, ", "), plural);
}

}  // namespace

std::vector<std::string> lost_of(const Sessions& nodes, const Membership& membership) {
  std::vector<std::string> lost;
  for (const auto& [name, session] : nodes) {
    const Member* member = membership.find(name);
    if (!member || member->session != session) lost.push_back(name);
  }
  return lost;
}

void set_states(Registry& registry, const std::vector<const Member*>& members, NodeTable::State state) {
  registry.change([&](Metadata& metadata) {
    for (const Member* member : members) {
      const std::string& name = member->name();
      raise_state(*metadata.mutable_nodes(), metadata.timeline(), member->folder_key(), name, state);
      if (member->latest.folder_is_blank())
        raise_state(*metadata.mutable_nodes(), metadata.timeline(), folder_key_under(0, name), name, state);
    }
  });
}

void begin_epoch(Metadata& metadata, const Sessions& nodes) {
  metadata.set_epoch(std::max(metadata.epoch() + 1, metadata.first_epoch()));
  metadata.set_epoch_nodes(nodes.size());
}

wire::FaultReport broken_link_to(const Address& peer) {
  wire::FaultReport report = passing_fault(fmt::format("the link from the coordinator to {} broke", peer));
  report.set_kind(wire::FaultReport::BROKEN_LINK);
  report.set_peer(peer);
  return report;
}

Launcher::Launcher(const Services& services, const Registry& registry, Membership& membership,
                   ReplicaIndex& replica_index, LinkGraph& links, const std::function<void()>& changed)
    : services_(services),
      registry_(registry),
      membership_(membership),
      replica_index_(replica_index),
      links_(links),
      blame_(membership.suspects(), services.name),
      chooser_(services, registry, membership, blame_, links),
      models_(services, membership, replica_index, changed),
      relay_(services, membership, replica_index, links, changed) {}

void Launcher::note_fault(Sessions nodes, const std::string& reporter, const wire::FaultReport& report,
                          Duration step_time) {
  fault_ = {std::move(nodes), reporter, report, step_time};
  if (report.kind() != wire::FaultReport::NO_MEMORY) return;
  shortage_ = report.text();
  shortages_.note({});
}

/// A full disk may be emptied, so this gives up only after a while.
void Launcher::note_failed_save(uint64_t bytes) {
  const Duration now = services_.loop.now();
  // A machine that the run has had may come back with its disk, so that time is not counted.
  const RunMetadata* run = registry_.active_run();
  const bool lacks_machine = run != nullptr && room_bytes_of(membership_) < run->most_room_bytes() &&
                             !membership_.absentees().empty() &&
                             membership_.since_last_drop() < time_for_absent_disks;
  if (!unsaved_since_ || lacks_machine) unsaved_since_ = now;
  ++failed_saves_;
  try_full_disks_at_ = now + time_between_tries_of_full_disks;
  const uint64_t free_bytes = usable_disk_bytes(membership_);
  try_with_free_bytes_ = free_bytes + std::max(bytes, free_bytes) / 2;
  if (free_bytes >= bytes || now - *unsaved_since_ < time_for_disks) return;
  disks_too_small_ = fmt::format(
      "the cluster's disks are too small: a save needs about {:.1f} MiB beside those that are "
      "kept, and {:.1f} MiB can be used; add machines or make room, then resume",
      mebibytes(bytes), mebibytes(free_bytes));
}

void Launcher::note_shortage(const RunMetadata& run, Shortage shortage, bool has_resized) {
  const bool can_lay_out = is_balanced(run.definition());
  shortage_ = shortage.text;
  shortages_.note(can_lay_out ? shortage : Shortage{Shortage::Kind::full});
  // The handing over of space in a join or a drain may have caused it.
  if (chooser_.note_shortage(run) || has_resized) return shortages_.excuse();
  // Nodes that are too small for an equal share can still take a smaller one.
  if (can_lay_out && shortages_.is_exhausted(room_bytes(run)) && chooser_.widen()) shortages_.excuse();
}

void Launcher::note_progress(const Sessions& nodes) {
  membership_.suspects().note_save(services_.loop.now(),
                                   [&](const auto& name) { return nodes.contains(name); });
  blame_.note_save(services_.loop.now(), /*is_checkpoint=*/nodes.empty());
  note_lack_of_nodes(false);
  unsaved_since_.reset();
  try_full_disks_at_ = {};
  disks_too_small_.clear();
  failed_saves_ = 0;
  earlier_rollbacks_ = 0;
  unexplained_epoch_.reset();
  passes_role_on_ = false;
  missing_since_.reset();
}

void Launcher::forget_run() {
  chooser_.forget_run();
  casting_.forget_run();
  blame_.forget_run();
  furthest_step_.reset();
  note_progress({});
  models_.forget_run();
  relay_.reset();
  fault_.reset();
  link_fault_.reset();
  may_be_left_out_.clear();
  state_bytes_.reset();
  has_lacked_memory_ = false;
  shortage_.clear();
  shortages_ = {};
}

WorkerSet Launcher::worker_set(const RunMetadata& run) {
  models_.retry_members(run);
  return chooser_.choose(run, /*with_draining=*/false);
}

void Launcher::note_memory(double bytes) {
  state_bytes_ = bytes;
  has_lacked_memory_ = false;
}

/// A new coordinator knows nothing of the size of a run that has yet to save.
bool Launcher::needs_draining_nodes(const RunMetadata& run) const {
  if (has_lacked_memory_ || (!state_bytes_ && !run.has_saved_memory_bytes()))
    return has_lacked_memory_ || run.stepping();
  const double bytes = state_bytes_.value_or(run.saved_memory_bytes());
  return bytes > comfortable_fill * room_bytes_of(membership_);
}

double Launcher::room_bytes(const RunMetadata& run) const {
  return needs_draining_nodes(run) ? room_bytes_of(membership_, &Member::is_draining)
                                   : room_bytes_of(membership_);
}

/// The nodes of the worker set lack the memory. Returns whether there are others to try.
bool Launcher::takes_draining_nodes(const RunMetadata& run) {
  const double before = room_bytes(run);
  has_lacked_memory_ = true;
  return room_bytes(run) > before;
}

void Launcher::supply_model(const RunMetadata& run, const Sessions& newcomers) {
  std::vector<const Member*> members;
  for (const auto& [name, session] : newcomers) members.push_back(membership_.find(name));
  models_.supply(run, members);
}

void Launcher::expect_equal_boxes(const Sessions& nodes) {
  Ownership present;
  for (const auto& [name, session] : nodes)
    present.add_memory_bytes(membership_.find(name)->status().memory_bytes());
  chooser_.expect_equal_boxes(present);
}

void Launcher::note_work(const Member& member) {
  membership_.note_work(member.name());
  membership_.suspects().note_use({Suspect::node, member.name()}, services_.loop.now());
}

Launcher::Verdict Launcher::consider(const RunMetadata& run, const StoredState* unannounced_checkpoint,
                                     bool orderly) {
  Verdict verdict;
  verdict.fatal = disks_too_small_;
  if (!verdict.fatal.empty() || !membership_.roll_answered()) return verdict;
  if (fault_) judge(*std::exchange(fault_, std::nullopt));
  if (link_fault_ && links_.is_testing()) return verdict;
  if (link_fault_) judge_link(*std::exchange(link_fault_, std::nullopt));
  if (holds_back_for_faults(run, verdict)) return verdict;
  if (!has_launched_) earlier_rollbacks_ = rollbacks_in_a_row(run.history());
  const auto has_returned = [this](const std::string& name) {
    return membership_.find(name) != nullptr && membership_.find(name)->has_returned;
  };
  passes_role_on_ =
      blame_.suspects_coordinator(has_returned, earlier_rollbacks_) && membership_.others_can_lead();
  if (passes_role_on_)
    verdict.waiting = "a fault keeps coming back, so another node is to coordinate: " + cause_;
  if (passes_role_on_ || !gathered(run, verdict)) return verdict;
  recall_reached(run);
  count_last_coordinators_failure(run);
  VanishingWatch::Finding finding =
      vanishing_watch_.consider(registry_.metadata(), run, membership_, furthest_step_, services_.loop.now());
  verdict.fatal = finding.fatal;
  verdict.waiting = finding.waiting;
  if (!verdict.fatal.empty() || !verdict.waiting.empty()) return verdict;
  Source source = choose_source(replica_index_, run, unannounced_checkpoint);
  if (source.is_pending) return verdict;
  verdict.done = last_saved_step(run) == run.definition().steps() &&
                 source.step == run.definition().steps() && source.manifest && source.manifest->id.epoch != 0;
  if (run.definition().balance_off())
    chooser_.expect_equal_boxes(source.is_unannounced_checkpoint ? unannounced_checkpoint->ownership
                                                                 : source.ownership());
  models_.retry_members(run);
  const WorkerSet chosen = chooser_.choose(run, needs_draining_nodes(run));
  tell_of_left_out(std::exchange(may_be_left_out_, {}));
  verdict.waiting = chosen.lack.empty() ? source.lack : chosen.lack;
  if (verdict.done) return verdict;
  if (!verdict.waiting.empty()) {
    note_lack_of_nodes(true);
    // Without the model, this node could not ask those that failed to load it to try again.
    const auto has_failed = [&](const auto& entry) { return !load_failure(entry.second, run.id()).empty(); };
    if (std::ranges::any_of(membership_.members(), has_failed))
      models_.load(run, verdict.waiting, verdict.fatal);
    return verdict;
  }
  if (shortages_.is_exhausted(room_bytes(run))) {
    if (takes_draining_nodes(run)) return consider(run, unannounced_checkpoint, orderly);
    wait_or_fail_for_memory(run, shortage_, verdict);
    note_lack_of_nodes(true);
    return verdict;
  }
  if (!has_room(chosen, verdict) || !models_.load(run, verdict.waiting, verdict.fatal)) {
    if (!verdict.waiting.empty()) note_lack_of_nodes(true);
    return verdict;
  }
  if (models_.awaits_retries(run) || adopts(run, unannounced_checkpoint, source, finding, verdict))
    return verdict;
  if (!bring_within_reach(run, unannounced_checkpoint, chosen, source, verdict) ||
      !may_fall_back(run, source, verdict))
    return verdict;

  const bool hands_on = orderly && (source.is_unannounced_checkpoint || !unannounced_checkpoint);
  if (verdict.rollback.empty() && run.stepping() && !hands_on) {
    verdict.rollback = cause_.empty() ? "the coordinator was lost" : cause_;
  }
  Launch launch = prepare_launch(*services_.models.model(), run, chosen, source, unannounced_checkpoint,
                                 membership_.speeds(), shortages_);
  if (!launch.lack.empty() && (takes_draining_nodes(run) || chooser_.widen()))
    return consider(run, unannounced_checkpoint, orderly);
  note_lack_of_nodes(!launch.lack.empty() || chooser_.has_broken_link(chosen));
  if (!launch.lack.empty()) {
    // One that a leaving coordinator has halted is not stepping, but has had its room.
    if (!run.stepping() && run.most_room_bytes() == 0) {
      verdict.fatal = "the cluster is too small: " + launch.lack;
    } else if (shortage_.empty()) {
      verdict.waiting = "waiting for machines: " + launch.lack;
    } else {
      wait_or_fail_for_memory(run, fmt::format("{}; in all, {}", shortage_, launch.lack), verdict);
    }
    return verdict;
  }
  if (launch.send_plugin) launch.stored_plugin = models_.stored_plugin_of(run);
  launch.single_steps = finding.single_steps;
  if (!launch.only_maps) shortage_.clear();
  verdict.launch = std::move(launch);
  if (!why_not_adopted_.empty())
    services_.log("the nodes cannot go on from where they are: {}", why_not_adopted_);
  note_launch(run, chosen, finding, verdict);
  return verdict;
}

void Launcher::count_last_coordinators_failure(const RunMetadata& run) {
  if (has_launched_ || !run.stepping()) return;
  const std::vector<std::string> lost = membership_.lost_from(registry_.metadata().epoch());
  if (lost.size() == 1 && !membership_.suspects().remembers({Suspect::node, lost.front()}))
    membership_.suspects().count_failure({Suspect::node, lost.front()}, services_.loop.now());
}

bool Launcher::recall_reached(const RunMetadata& run) {
  if (has_launched_ || !run.stepping()) return true;
  for (const auto& [name, member] : membership_.members()) {
    const wire::Heartbeat::Part& part = member.latest.last_part();
    if (part.epoch() == registry_.metadata().epoch() && part.run() == run.id() && part.has_reached_step())
      note_reached(part.reached_step());
  }
  return membership_.settled();
}

/// Machines that the run has had may come back.
void Launcher::wait_or_fail_for_memory(const RunMetadata& run, const std::string& lack,
                                       Verdict& verdict) const {
  if (room_bytes_of(membership_) < run.most_room_bytes()) {
    verdict.waiting = "waiting for machines: " + lack;
  } else {
    verdict.fatal = lack + "; add machines or memory, then resume";
  }
}

Blame::Evidence Launcher::evidence_of(const Fault& fault) const {
  Blame::Evidence evidence{.kind = fault.report.kind(),
                           .reporter = fault.reporter,
                           .lost = lost_of(fault.nodes, membership_),
                           .in_restore = fault.report.in_restore()};
  if (const Member* accused = membership_.at(fault.report.peer())) evidence.accused = accused->name();
  for (const auto& [name, member] : membership_.members()) {
    if (!member.is_retired()) evidence.machines[name] = member.status().machine();
    evidence.has_bad_disk |= membership_.site(member.site)->last_resort;
    const auto earlier = damaged_messages_.find(name);
    if (earlier == damaged_messages_.end()) continue;
    for (uint64_t count = earlier->second; const Address& address : member.latest.damage_from()) {
      const Member* sender = membership_.at(address);
      if (count++ < member.latest.damaged_messages() && sender) evidence.damaging.insert(sender->name());
    }
  }
  return evidence;
}

void Launcher::judge(const Fault& fault) {
  judged_at_ = services_.loop.now();
  const Blame::Evidence evidence = evidence_of(fault);
  const Blame::Finding finding = blame_.judge(evidence, services_.loop.now(), fault.step_time);
  cause_ = evidence.lost.empty() || evidence.kind == wire::FaultReport::CRASH
               ? fault.report.text()
               : subject_for(evidence.lost, "was", "were") + " lost";
  if (finding.is_damaged)
    cause_ += fmt::format("; node {} has sent a message whose checksum is wrong", *evidence.damaging.begin());
  set_aside(finding, /*tell_clients=*/evidence.lost.size() == 1);
  if (finding.is_unexplained) unexplained_epoch_ = registry_.metadata().epoch();
  if (evidence.lost.empty() && evidence.kind != wire::FaultReport::TOO_SMALL) may_be_left_out_ = fault.nodes;
  if (!finding.needs_link_test) return;
  link_fault_ = evidence;
  links_.begin_test({evidence.reporter, evidence.accused.value_or(evidence.reporter)});
}

void Launcher::judge_link(const Blame::Evidence& fault) {
  chooser_.narrow();
  for (const auto& [name, member] : membership_.members()) {
    if (links_.fails_test(services_.name, name)) blame_.note_unreached(name);
  }
  if (!fault.accused || !membership_.find(*fault.accused)) return;
  const bool is_shown = links_.fails_test(fault.reporter, *fault.accused);
  set_aside(blame_.judge_link(fault, is_shown, services_.loop.now()), /*tell_clients=*/false);
}

/// A cluster may be mended, so its run is tried again, ever more rarely. A recomputing is put off instead,
/// and a run on one machine ends, since a command waits for each of those.
bool Launcher::holds_back_for_faults(const RunMetadata& run, Verdict& verdict) const {
  const uint32_t faults = run.unexplained_faults() + 1;
  if (unexplained_epoch_ != registry_.metadata().epoch() || faults < most_unexplained_faults) return false;
  const std::string text = fmt::format(
      "{}: such a fault has come back {} times with no step saved, also on other nodes where there were "
      "any; check the machines and their network, and the model with `halo check`",
      cause_, faults);
  if (&run != registry_.active_run() || run.definition().share_machines()) {
    verdict.fatal = text + ", then resume";
    return true;
  }
  const Duration pause = std::min<Duration>(pause_after_faults * (1 + faults - most_unexplained_faults),
                                            longest_pause_after_faults);
  if (services_.loop.now() >= judged_at_ + pause) return false;
  verdict.waiting = fmt::format("waiting {:.0f} s to try again: {}", seconds_of(pause), text);
  return true;
}

void Launcher::tell_of_left_out(const Sessions& nodes) {
  std::vector<std::string> left_out;
  for (const auto& [name, session] : nodes) {
    if (why_left_out(name).empty()) continue;
    services_.log("node {} is set aside, because {}", name, why_left_out(name));
    left_out.push_back(name);
  }
  if (!left_out.empty()) cause_ += fmt::format(", so {} set aside", subject_for(left_out, "is", "are"));
}

void Launcher::note_lack_of_nodes(bool lacks) {
  const Duration now = services_.loop.now();
  lacking_nodes_since_ = lacks ? std::optional(lacking_nodes_since_.value_or(now)) : std::nullopt;
  lacks_nodes_ = now - lacking_nodes_since_.value_or(now) > longest_lack_of_nodes;
}

void Launcher::set_aside(const Blame::Finding& finding, bool tell_clients) {
  for (const auto& [node, term] : finding.sentences) {
    const std::string text = fmt::format("node {} is set aside for {:.0f} s", node, seconds_of(term));
    services_.log("{}", text);
    if (tell_clients) cause_ += ", so " + text;
  }
}

/// Of the latest epoch. A node that was not in it knows only their number.
size_t Launcher::absent_nodes() const {
  const Metadata& metadata = registry_.metadata();
  const size_t present = std::min<size_t>(membership_.members().size(), metadata.epoch_nodes());
  return std::max(metadata.epoch_nodes() - present, membership_.absent_from(metadata.epoch()).size());
}

bool Launcher::gathered(const RunMetadata& run, Verdict& verdict) {
  if (services_.loop.now() < blame_.not_before()) {
    verdict.waiting = "about to try again: " + cause_;
    return false;
  }
  const size_t wanted = run.definition().wait_for_nodes();
  if (!run.stepping() && !run.has_last_saved() && wanted != 0) {
    // A spare steps in only for a node that the run or the last epoch had.
    const bool spares_count = chooser_.places_of(run) >= wanted;
    const auto is_spare = [&](const auto& entry) { return entry.second.is_spare() && !spares_count; };
    if (membership_.members().size() >= wanted + std::ranges::count_if(membership_.members(), is_spare))
      return true;
    verdict.waiting = fmt::format("waiting for {} nodes", wanted);
    return false;
  }
  if (!run.stepping()) return membership_.settled();
  return has_launched_ || has_heard_last_epoch();
}

bool Launcher::has_room(const WorkerSet& chosen, Verdict& verdict) const {
  if (services_.loop.now() >= try_full_disks_at_ || usable_disk_bytes(membership_) > try_with_free_bytes_)
    return true;
  const auto roomy = [this](const Member* member) {
    return usable_disk_bytes(*member) != 0 && (failed_saves_ < failed_saves_to_wait ||
                                               !(member->latest.disk_refuses() || member->has_suspect_disk));
  };
  if (std::ranges::count_if(chosen.nodes, roomy) >= chosen.redundancy.copies) return true;
  verdict.waiting = fmt::format("waiting for room on {} disks: {}", chosen.redundancy.copies, cause_);
  return false;
}

/// If that has long failed, the newest state that is within reach takes the place of `source`.
bool Launcher::bring_within_reach(const RunMetadata& run, const StoredState* unannounced_checkpoint,
                                  const WorkerSet& worker_set, Source& source, Verdict& verdict) {
  if (!source.manifest || chooser_.has_broken_link(worker_set)) return true;
  relay_.shun(blame_.few_damaging_nodes());
  if (relay_.reaches_all()) return true;
  const Manifest newest = *source.manifest;
  const auto is_within_reach = [&](Manifest& state) { return relay_.narrow(state, worker_set); };
  if (is_within_reach(*source.manifest)) return true;
  relay_.copy_some(newest, worker_set);
  if (relay_.is_hopeless()) {
    source = choose_source(replica_index_, run, unannounced_checkpoint, is_within_reach);
    if (source.lack.empty() && !source.is_pending) return true;
    note_lack_of_nodes(true);
  }
  verdict.waiting =
      fmt::format("copying step {} from nodes that not all the others can reach", newest.id.step);
  return false;
}

bool Launcher::may_fall_back(const RunMetadata& run, const Source& source, Verdict& verdict) {
  const std::optional<uint64_t> saved_step = last_saved_step(run);
  if (!saved_step || source.step >= *saved_step) {
    missing_since_.reset();
    return true;
  }
  const Duration now = services_.loop.now();
  if (!missing_since_) missing_since_ = now;
  const ListingPtr last = replica_index_.listing(last_save_of(run).value());
  const auto is_here = [this](const std::string& name) { return membership_.find(name) != nullptr; };
  const bool all_writers_here =
      last ? std::ranges::all_of(last->ownership.nodes(), is_here) : absent_nodes() == 0;
  const std::string loss = fmt::format("part of saved step {} is on no machine that is here", *saved_step);
  if (!all_writers_here &&
      std::max(now - *missing_since_, membership_.since_last_drop()) < time_for_replicas) {
    verdict.waiting =
        fmt::format("{}: waiting up to {:.0f} s before recomputing it", loss, seconds_of(time_for_replicas));
    return false;
  }
  if (replica_index_.may_be_salvaged(*last_save_of(run)) && now - *missing_since_ < time_for_disks) {
    verdict.waiting = fmt::format("putting saved step {} together from damaged copies", *saved_step);
    return false;
  }
  for (const auto& [name, member] : membership_.members()) {
    if (member.inventory.doubt().empty() || now - *missing_since_ >= time_for_disks) continue;
    verdict.waiting = fmt::format("node {} may have part of saved step {}, but {}: waiting up to {:.0f} s",
                                  name, *saved_step, member.inventory.doubt(), seconds_of(time_for_disks));
    return false;
  }
  verdict.rollback = loss + ", and is being recomputed";
  return true;
}

}  // namespace halo
