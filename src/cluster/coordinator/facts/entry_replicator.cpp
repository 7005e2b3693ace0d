#include "cluster/coordinator/facts/entry_replicator.hpp"

#include "cluster/branch.hpp"
#include "cluster/id_set.hpp"

namespace halo {
namespace {

/// A member that has been behind for this long holds up no commit until it has caught up.
constexpr Duration patience = 5s;
constexpr Duration resend_period = 2s;
/// A node that restarts again and again keeps the roster from settling.
constexpr Duration longest_wait_for_entries = 10s;

const wire::EntryList::Item* item_of(const Member& member, uint64_t run) {
  const auto& items = member.entries.items();
  const auto run_of = [](const wire::EntryList::Item& item) { return item.head().run(); };
  const auto found = std::ranges::lower_bound(items, run, {}, run_of);
  return found != items.end() && run_of(*found) == run ? &*found : nullptr;
}

bool has_synced(const Member& member, uint64_t run, uint64_t progress) {
  const wire::EntryList::Item* item = item_of(member, run);
  return item != nullptr && item->has_synced_progress() && item->synced_progress() >= progress;
}

/// What clients are told of next: the last save, or else the model and any imported state.
std::vector<Manifest> files_to_confirm(const RunRecord& run) {
  RunFiles files = RunFiles::of(run);
  if (!files.saves.empty()) return {std::move(files.saves.back())};
  std::vector<Manifest> submitted{{.pieces = {std::move(files.model)}}};
  if (files.imported) submitted.push_back(std::move(*files.imported));
  return submitted;
}

}  // namespace

EntryReplicator::EntryReplicator(const Services& services, const Roster& roster, Custodian& custodian,
                                 uint64_t lineage, std::function<void()> changed)
    : services_(services),
      roster_(roster),
      custodian_(custodian),
      lineage_(lineage),
      changed_(std::move(changed)),
      clock_(services.loop) {}

void EntryReplicator::replicate(const Record& record, std::function<void()> done) {
  std::map<uint64_t, Target> earlier = std::exchange(targets_, {});
  // A new branch may bring back steps that clients have heard of.
  const bool is_new_branch = std::exchange(branch_, record.branch()) != record.branch();
  for (const RunRecord& run : record.runs()) {
    Target& target = targets_[run.id()] = std::move(earlier[run.id()]);
    if (!covers(target.entry.head().versions(), run.versions())) {
      Entry before = std::exchange(target.entry, entry_of_run(record, run, lineage_));
      const uint64_t progress = before.head().progress();
      if (target.durable_progress == progress && progress < progress_of(run))
        target.last_durable = std::move(before);
    }
    if (is_new_branch) target.last_durable.reset();
    target.wanted = redundancy_of(run.definition(), 2);
  }
  if (!record.forgotten().ranges().empty() || record.has_nodes())
    targets_[forgotten_list] = {entry_of_forgotten(record, lineage_), Redundancy{.copies = 1}};
  for (auto& [name, lag] : lagging_) lag.send_at = {};
  for (const auto& [name, member] : roster_.members()) note(member);
  has_waited_ |= !roster_.members().empty();
  done_ = std::move(done);
  chase_at_ = {};
  advance();
}

/// A member whose entry is news cannot take the record's, until the record has been repaired.
std::vector<uint64_t> EntryReplicator::lacking_on(const Member& member, bool counts_unsynced) const {
  std::vector<uint64_t> runs;
  for (const auto& [run, target] : targets_) {
    const wire::EntryList::Item* item = item_of(member, run);
    if (item != nullptr && !covers(target.entry.head(), item->head())) continue;
    if (item == nullptr || !covers(item->head(), target.entry.head()) || (counts_unsynced && !item->synced()))
      runs.push_back(run);
  }
  return runs;
}

void EntryReplicator::note(const Member& member) {
  const bool lags = !lacking_on(member, /*counts_unsynced=*/true).empty();
  if (!lags) {
    lagging_.erase(member.name());
  } else if (lagging_.try_emplace(member.name(), Lag{.since = clock_.now()}).second) {
    awaited_.insert(member.name());
    chase_at_ = {};
  }
  if (!lags || member.entries.disk_fails()) awaited_.erase(member.name());
  if (awaited_.empty()) changed_();
}

void EntryReplicator::advance() {
  if (clock_.now() >= chase_at_) chase_laggards();
  if (!awaited_.empty()) return;
  // The coordinator before this one may have died between a commit and the wait for the members.
  if (has_waited_ || roster_.settled() || clock_.now() > longest_wait_for_entries) {
    for (auto& [run, target] : targets_) {
      const uint64_t progress = target.entry.head().progress();
      if (run != forgotten_list && target.durable_progress != progress && has_enough_copies(target, true) &&
          !awaits_holders(target)) {
        target.durable_progress = progress;
        target.last_durable.reset();
      }
    }
  }
  if (done_) std::exchange(done_, {})();
}

void EntryReplicator::chase_laggards() {
  const Duration now = clock_.now();
  chase_at_ = now + tick_period / 2;
  std::erase_if(lagging_, [&](const auto& lag) { return roster_.find(lag.first) == nullptr; });
  std::erase_if(awaited_, [&](const std::string& name) {
    return !lagging_.contains(name) || now - lagging_.at(name).since > patience;
  });
  std::map<uint64_t, std::vector<Address>> first_sends;
  for (auto& [name, lag] : lagging_) {
    const Member& member = *roster_.find(name);
    const bool is_congested =
        services_.network.queued_bytes(member.address(), Lane::control) > max_record_bytes;
    if (now < lag.send_at || is_congested) continue;
    // The node that was to pass it on may be the one that failed, so a second attempt goes directly.
    const bool is_first =
        std::exchange(lag.send_at, now + resend_period) == Duration() && awaited_.contains(name);
    for (const uint64_t run : lacking_on(member, /*counts_unsynced=*/false)) {
      is_first ? first_sends[run].push_back(member.address())
               : wire::broadcast(services_.network, targets_.at(run).entry, {&member.address(), 1});
    }
  }
  for (const auto& [run, nodes] : first_sends)
    wire::broadcast(services_.network, targets_.at(run).entry, nodes);
}

bool EntryReplicator::is_news(const EntryHead& head) const {
  if (const auto target = targets_.find(head.run()); target != targets_.end())
    return !covers(target->second.entry.head(), head);
  return !targets_.contains(forgotten_list) ||
         !contains(targets_.at(forgotten_list).entry.head().forgotten(), head.run());
}

/// A local run has one machine, and counts nodes.
bool EntryReplicator::has_enough_copies(const Target& target, bool counts_leavers) const {
  const EntryHead& head = target.entry.head();
  const size_t nodes = std::max<size_t>(roster_.members().size(), 1);
  const size_t wanted = std::min<size_t>({2, target.wanted.copies, target.wanted.share_machines ? nodes : 2});
  std::set<std::string_view> places;
  for (const auto& [name, member] : roster_.members()) {
    // One that the keepers have released may be wiped at any moment.
    if ((member.leaving && !counts_leavers) || member.latest.released() ||
        !has_synced(member, head.run(), head.progress()))
      continue;
    places.insert(target.wanted.share_machines ? name : member.status().machine());
    if (places.size() >= wanted) return true;
  }
  return false;
}

/// The wait ends, since a disk that hangs soon lists no copies.
bool EntryReplicator::awaits_holders(const Target& target) const {
  const EntryHead& head = target.entry.head();
  std::set<std::string_view> lacking, slow;
  for (const auto& [name, member] : roster_.members()) {
    if (has_synced(member, head.run(), head.progress())) continue;
    lacking.insert(name);
    const wire::EntryList::Item* item = item_of(member, head.run());
    if (!member.entries.disk_fails() && (item == nullptr || covers(head, item->head()))) slow.insert(name);
  }
  if (slow.empty()) return false;
  const auto is_on = [](const std::set<std::string_view>& nodes) {
    return [&nodes](const Piece& piece) {
      return std::ranges::any_of(piece.holders,
                                 [&](const std::string& name) { return nodes.contains(name); });
    };
  };
  return std::ranges::any_of(files_to_confirm(run_in(target.entry)), [&](Manifest files) {
    return custodian_.locate(files) && std::ranges::all_of(files.pieces, is_on(lacking)) &&
           std::ranges::any_of(files.pieces, is_on(slow));
  });
}

/// Whether all witnesses are on one machine, as when an operator has declared all others gone. A released
/// node is no second machine, since its entries do not count.
bool EntryReplicator::is_one_machine() const {
  std::set<std::string_view> machines;
  for (const Address& witness : services_.known.witnesses) {
    if (roster_.at(witness) == nullptr) return false;
  }
  for (const auto& [name, member] : roster_.members()) {
    if (!member.latest.released()) machines.insert(member.status().machine());
  }
  return !services_.known.witnesses.empty() && machines.size() == 1 && roster_.settled();
}

bool EntryReplicator::may_tell_of(const RunRecord& run) const {
  if (!run.has_last_saved() || is_durable(run)) return true;
  const auto target = targets_.find(run.id());
  // A last survivor could never tell of its runs otherwise, nor let them be exported.
  return (target != targets_.end() && target->second.last_durable) || is_one_machine();
}

bool EntryReplicator::is_durable(const RunRecord& run) const {
  const auto target = targets_.find(run.id());
  return target != targets_.end() && target->second.durable_progress >= progress_of(run);
}

RunRecord EntryReplicator::without_undurable_step(const RunRecord& run) const {
  const auto target = targets_.find(run.id());
  if (is_durable(run) || target == targets_.end() || !target->second.last_durable) return run;
  RunRecord earlier = run_in(*target->second.last_durable);
  earlier.set_phase(run.phase() == RUN_DONE ? RUN_STOPPED : run.phase());
  earlier.set_reason(run.reason());
  // A resume since then counts, but not an ending at the step that is hidden.
  RunDefinition& definition = *earlier.mutable_definition() = run.definition();
  // One at the first step was known from the start, and tells the run from a branch.
  if (definition.steps() > definition.first_step()) {
    definition.set_steps(asked_steps_of(definition));
    definition.clear_asked_steps();
  }
  return earlier;
}

bool EntryReplicator::is_synced(uint64_t run, bool counts_leavers) const {
  if (!targets_.contains(run)) return false;
  const EntryHead& head = targets_.at(run).entry.head();
  std::set<std::string_view> machines, synced;
  for (const auto& [name, member] : roster_.members()) {
    if (member.leaving && !counts_leavers) continue;
    machines.insert(member.status().machine());
    const wire::EntryList::Item* item = item_of(member, run);
    if (item != nullptr && item->synced() && covers(item->head(), head))
      synced.insert(member.status().machine());
  }
  return synced.size() >= 2 || (roster_.settled() && synced == machines);
}

bool EntryReplicator::guards_submitted_files(const RunRecord& run, bool absent_too) const {
  if (run.has_last_saved()) return true;
  const auto has_entry = [&](const std::string& name) {
    return has_synced(*roster_.find(name), run.id(), 0);
  };
  for (Manifest& files : files_to_confirm(run)) {
    for (Piece& piece : files.pieces) {
      if (custodian_.locate(piece) ? std::ranges::none_of(piece.holders, has_entry) : absent_too)
        return false;
    }
  }
  return true;
}

bool EntryReplicator::can_spare(const Member& leaver) const {
  const auto has_news = [this](const wire::EntryList::Item& item) { return is_news(item.head()); };
  const auto is_safe = [this](const auto& target) { return has_enough_copies(target.second, false); };
  return awaited_.empty() && std::ranges::none_of(leaver.entries.items(), has_news) &&
         std::ranges::all_of(targets_, is_safe);
}

}  // namespace halo
