#include "cluster/coordinator/facts/metadata_file_replicator.hpp"

#include <bit>
#include <unordered_set>

#include "cluster/id_set.hpp"
#include "cluster/timeline.hpp"

namespace halo {
namespace {

/// A member that has been behind for this long holds up no commit until it has caught up.
constexpr Duration patience = 5s;
/// Nor does one whose disk takes this long for each metadata file, where the others do not.
constexpr double longest_write_seconds = 1.5;
constexpr Duration resend_period = 2s;
/// A node that restarts again and again keeps the membership from settling.
constexpr Duration longest_wait_for_metadata_files = 10s;

const wire::MetadataFileList::Item* item_of(const Member& member, uint64_t run) {
  const auto& items = member.metadata_files.items();
  const auto run_of = [](const wire::MetadataFileList::Item& item) { return item.head().run(); };
  const auto found = std::ranges::lower_bound(items, run, {}, run_of);
  return found != items.end() && run_of(*found) == run ? &*found : nullptr;
}

bool has_synced(const Member& member, uint64_t run, uint64_t progress) {
  const wire::MetadataFileList::Item* item = item_of(member, run);
  return item != nullptr && item->has_synced_progress() && item->synced_progress() >= progress;
}

/// Whether `is_so` of the model or of any imported state or, once there is one, of the last save: of the
/// files that clients are told of next. It is given the holders of each file. A manifest that is being read
/// counts as if it were so.
bool holds_for_next_files(const RunMetadata& run, ReplicaIndex& index,
                          const std::function<bool(const std::vector<Holders>&)>& is_so) {
  if (run.saves().empty() && is_so({index.holders_of(parse_shard(view_of(run.model())))})) return true;
  const std::optional<SaveId> state = run.saves().empty() ? import_of(run) : last_save_of(run);
  if (!state) return false;
  if (index.digest_of(*state).empty() && index.awaits_listing(*state)) return true;
  std::vector<Holders> files;
  index.for_each_file(*state, [&](const LocatedFile& file) { files.push_back(file.holders); });
  return is_so(files);
}

}  // namespace

MetadataFileReplicator::MetadataFileReplicator(const Services& services, const Membership& membership,
                                               ReplicaIndex& replica_index, uint64_t cluster_id,
                                               std::function<void()> changed)
    : services_(services),
      membership_(membership),
      replica_index_(replica_index),
      cluster_id_(cluster_id),
      changed_(std::move(changed)),
      clock_(services.loop) {}

void MetadataFileReplicator::replicate(const Metadata& metadata, std::function<void()> done) {
  std::map<uint64_t, Target> earlier = std::exchange(targets_, {});
  // A new timeline may bring back steps that clients have heard of.
  const bool is_new_timeline = std::exchange(timeline_, metadata.timeline()) != metadata.timeline();
  for (const RunMetadata& run : metadata.runs()) {
    Target& target = targets_[run.id()] = std::move(earlier[run.id()]);
    if (!covers(target.metadata_file.head().versions(), run.versions())) {
      MetadataFile before =
          std::exchange(target.metadata_file, metadata_file_of_run(metadata, run, cluster_id_));
      const uint64_t progress = before.head().progress();
      if (target.durable_progress == progress && progress < progress_of(run))
        target.last_durable = std::move(before);
    }
    if (is_new_timeline) target.last_durable.reset();
    if (run.has_last_told() && !target.last_durable)
      target.last_durable = metadata_file_of_run(metadata, run.last_told(), cluster_id_);
    target.wanted = redundancy_of(run.definition(), 2);
    target.awaits_disks = run.awaits_disks();
  }
  if (!metadata.forgotten().ranges().empty() || metadata.has_nodes())
    targets_[forgotten_list] = {metadata_file_of_forgotten(metadata, cluster_id_), Redundancy{.copies = 1}};
  merge(nodes_, metadata.nodes());
  if (metadata.has_nodes()) put_nodes(targets_.at(forgotten_list).metadata_file, nodes_);
  for (auto& [name, lag] : lagging_) lag.send_at = {};
  for (const auto& [name, member] : membership_.members()) note(member);
  has_waited_ |= !membership_.members().empty();
  done_ = std::move(done);
  chase_at_ = {};
  advance();
}

/// A member whose metadata file is news cannot take the metadata's, until the metadata has been repaired.
std::vector<uint64_t> MetadataFileReplicator::lacking_on(const Member& member, bool counts_unsynced) const {
  std::vector<uint64_t> runs;
  for (const auto& [run, target] : targets_) {
    const wire::MetadataFileList::Item* item = item_of(member, run);
    if (item != nullptr && !covers(target.metadata_file.head(), item->head())) continue;
    if (item == nullptr || !covers(item->head(), target.metadata_file.head()) ||
        (counts_unsynced && !item->synced()))
      runs.push_back(run);
  }
  return runs;
}

void MetadataFileReplicator::note(const Member& member) {
  const bool lags = !lacking_on(member, /*counts_unsynced=*/true).empty();
  if (!lags) {
    lagging_.erase(member.name());
  } else if (lagging_.try_emplace(member.name(), Lag{.since = clock_.now()}).second) {
    awaited_.insert(member.name());
    chase_at_ = {};
  }
  const bool is_far_slower =
      (member.has_slow_disk && member.metadata_files.write_seconds() > longest_write_seconds) ||
      membership_.suspects().is_sentenced({Suspect::processor, member.name()});
  if (!lags || member.metadata_files.disk_fails() || is_far_slower) awaited_.erase(member.name());
  if (awaited_.empty()) changed_();
}

void MetadataFileReplicator::advance() {
  if (clock_.now() >= chase_at_) chase_laggards();
  if (!awaited_.empty()) return;
  // The coordinator before this one may have died between a commit and the wait for the members.
  if (has_waited_ || membership_.settled() || clock_.now() > longest_wait_for_metadata_files) {
    for (auto& [run, target] : targets_) {
      const uint64_t progress = target.metadata_file.head().progress();
      if (run != forgotten_list && target.durable_progress != progress && !target.awaits_disks &&
          has_enough_copies(target, true) && !awaits_replicas(target)) {
        target.durable_progress = progress;
        target.last_durable.reset();
      }
    }
  }
  if (done_) std::exchange(done_, {})();
}

void MetadataFileReplicator::chase_laggards() {
  const Duration now = clock_.now();
  chase_at_ = now + tick_period / 2;
  std::erase_if(lagging_, [&](const auto& lag) { return membership_.find(lag.first) == nullptr; });
  std::erase_if(awaited_, [&](const std::string& name) {
    return !lagging_.contains(name) || now - lagging_.at(name).since > patience;
  });
  std::map<uint64_t, std::vector<Address>> first_sends;
  for (auto& [name, lag] : lagging_) {
    const Member& member = *membership_.find(name);
    const bool is_congested =
        services_.network.queued_bytes(member.address(), Lane::control) > max_metadata_bytes;
    if (now < lag.send_at || is_congested) continue;
    // The node that was to pass it on may be the one that failed, so a second attempt goes directly.
    const bool is_first =
        std::exchange(lag.send_at, now + resend_period) == Duration() && awaited_.contains(name);
    for (const uint64_t run : lacking_on(member, /*counts_unsynced=*/false)) {
      is_first ? first_sends[run].push_back(member.address())
               : wire::broadcast(services_.network, targets_.at(run).metadata_file, {&member.address(), 1});
    }
  }
  for (const auto& [run, nodes] : first_sends)
    wire::broadcast(services_.network, targets_.at(run).metadata_file, nodes);
}

bool MetadataFileReplicator::take_old_rows(const MetadataFile& list) {
  MetadataFileHead head = list.head();
  head.clear_node_rows();
  if (is_news(head)) return false;
  merge(nodes_, list.nodes());
  put_nodes(targets_.at(forgotten_list).metadata_file, nodes_);
  for (const auto& [name, member] : membership_.members()) note(member);
  return true;
}

bool MetadataFileReplicator::is_news(const MetadataFileHead& head) const {
  if (const auto target = targets_.find(head.run()); target != targets_.end())
    return !covers(target->second.metadata_file.head(), head);
  return !targets_.contains(forgotten_list) ||
         !contains(targets_.at(forgotten_list).metadata_file.head().forgotten(), head.run());
}

/// Stops counting once the copies are `enough`.
bool MetadataFileReplicator::has_copies(const std::function<bool(const Member&)>& holds,
                                        const std::function<bool(const CopyCount&)>& enough) const {
  CopyCounter counter;
  size_t copies = 0;
  for (const auto& [name, member] : membership_.members()) {
    if (!holds(member)) continue;
    counter.add(membership_.site(member.site)->machine_key, *membership_.site(member.site));
    if (std::has_single_bit(++copies) && enough(counter.count())) return true;
  }
  return enough(counter.count());
}

/// A local run has one machine, and counts nodes.
bool MetadataFileReplicator::has_enough_copies(const Target& target, bool counts_draining_nodes,
                                               uint32_t durable_places) const {
  const MetadataFileHead& head = target.metadata_file.head();
  const auto nodes = static_cast<uint32_t>(std::max<size_t>(membership_.members().size(), 1));
  Redundancy wanted = target.wanted;
  wanted.copies = std::min({2U, wanted.copies, wanted.share_machines ? nodes : 2});
  const auto holds = [&](const Member& member) {
    // One that the keepers have released may be wiped at any moment.
    return (!member.leaving || counts_draining_nodes) && !member.latest.released() &&
           has_synced(member, head.run(), head.progress());
  };
  return has_copies(holds, [&](const CopyCount& count) {
    return count.meets(wanted) && count.durable_places >= durable_places;
  });
}

bool MetadataFileReplicator::may_fall_short_of(const SavedStep& saved) const {
  const uint32_t places = told_places(saved);
  return std::ranges::any_of(membership_.members(), [&](const auto& entry) {
    const Medium medium = entry.second.medium();
    return medium != Medium::disk && places > (medium == Medium::shared ? 1 : 0);
  });
}

std::optional<CopyCount> MetadataFileReplicator::copies_to_tell(const RunMetadata& run) const {
  const auto target = targets_.find(run.id());
  if (target == targets_.end() || target->second.metadata_file.head().progress() != progress_of(run) ||
      !has_enough_copies(target->second, true))
    return std::nullopt;
  CopyCounter counter;
  for (const auto& [name, member] : membership_.members()) {
    if (!member.latest.released() && has_synced(member, run.id(), progress_of(run)))
      counter.add(membership_.site(member.site)->machine_key, *membership_.site(member.site));
  }
  const CopyCount count = counter.count();
  const bool will_do =
      awaited_.empty() && membership_.settled() && count.disks >= std::min(disks_needed(run), 2U);
  if (will_do || count.durable_places >= std::min(told_places(run.last_saved()), 2U)) return count;
  return std::nullopt;
}

/// The wait ends, since a disk that hangs soon lists no copies.
bool MetadataFileReplicator::awaits_replicas(const Target& target) const {
  const MetadataFileHead& head = target.metadata_file.head();
  std::unordered_set<const Site*> lacking, slow;
  for (const auto& [name, member] : membership_.members()) {
    if (has_synced(member, head.run(), head.progress())) continue;
    lacking.insert(membership_.site(member.site));
    const wire::MetadataFileList::Item* item = item_of(member, head.run());
    if (!member.metadata_files.disk_fails() && (item == nullptr || covers(head, item->head())))
      slow.insert(membership_.site(member.site));
  }
  if (slow.empty()) return false;
  const auto is_on = [](const std::unordered_set<const Site*>& sites) {
    return [&sites](const Holders& file) {
      return std::any_of(file.begin(), file.end(), [&](const Site* site) { return sites.contains(site); });
    };
  };
  return holds_for_next_files(
      run_in(target.metadata_file), replica_index_, [&](const std::vector<Holders>& files) {
        return std::ranges::all_of(files, is_on(lacking)) && std::ranges::any_of(files, is_on(slow));
      });
}

/// Whether all voters are on one machine, as when an operator has declared all others gone. A released
/// node is no second machine, since its metadata files do not count.
bool MetadataFileReplicator::is_one_machine() const {
  std::set<std::string_view> machines;
  for (const Address& voter : services_.known.voters) {
    if (membership_.at(voter) == nullptr) return false;
  }
  for (const auto& [name, member] : membership_.members()) {
    if (!member.latest.released()) machines.insert(member.status().machine());
    if (machines.size() > 1) return false;
  }
  return !services_.known.voters.empty() && machines.size() == 1 && membership_.settled();
}

bool MetadataFileReplicator::may_tell_of(const RunMetadata& run) const {
  if (!run.has_last_saved() || is_durable(run)) return true;
  const auto target = targets_.find(run.id());
  // A last survivor could never tell of its runs otherwise, nor let them be exported.
  return (target != targets_.end() && target->second.last_durable) || is_one_machine();
}

bool MetadataFileReplicator::is_durable(const RunMetadata& run) const {
  const auto target = targets_.find(run.id());
  return target != targets_.end() && target->second.durable_progress >= progress_of(run);
}

RunMetadata MetadataFileReplicator::without_undurable_step(const RunMetadata& run) const {
  const auto target = targets_.find(run.id());
  if (is_durable(run) || target == targets_.end() || !target->second.last_durable) return run;
  RunMetadata earlier = run_in(*target->second.last_durable);
  earlier.set_phase(run.phase() == RUN_DONE ? RUN_STOPPED : run.phase());
  earlier.set_reason(run.reason());
  earlier.set_model(run.model());
  if (run.has_imported()) *earlier.mutable_imported() = run.imported();
  // A resume since then counts, but not an ending at the step that is hidden.
  RunDefinition& definition = *earlier.mutable_definition() = run.definition();
  // One at the first step was known from the start, and tells the run from a timeline.
  if (definition.steps() > definition.first_step()) {
    definition.set_steps(asked_steps_of(definition));
    definition.clear_asked_steps();
  }
  return earlier;
}

bool MetadataFileReplicator::is_synced(uint64_t run, bool counts_draining_nodes) const {
  if (!targets_.contains(run)) return false;
  const MetadataFileHead& head = targets_.at(run).metadata_file.head();
  const auto counts = [&](const Member& member) { return !member.leaving || counts_draining_nodes; };
  const auto holds = [&](const Member& member) {
    const wire::MetadataFileList::Item* item = item_of(member, run);
    return counts(member) && item != nullptr && item->synced() && covers(item->head(), head);
  };
  const bool is_alone =
      membership_.settled() && !has_copies(counts, [](const CopyCount& all) { return all.machines >= 2; });
  const uint32_t disks = is_alone || targets_.at(run).wanted.share_machines ? 1 : 2;
  return has_copies(holds, [&](const CopyCount& count) {
    return count.machines >= (is_alone ? 1 : 2) && count.disks >= disks;
  });
}

bool MetadataFileReplicator::has_submission_on_disks(const RunMetadata& run) const {
  if (run.has_last_saved()) return true;
  const uint32_t disks = disks_needed(run);
  // Without a copy in memory, a file has had its disks when the run was admitted.
  const auto leans_on_memory = [&](const Holders& file) {
    const CopyCount count = count_of(file, /*with_draining=*/true);
    return count.disks < std::min(disks, count.machines);
  };
  Holders of_metadata_file;
  for (const auto& [name, member] : membership_.members()) {
    if (has_synced(member, run.id(), 0)) of_metadata_file.push_back(membership_.site(member.site));
  }
  return !leans_on_memory(of_metadata_file) &&
         !holds_for_next_files(run, replica_index_, [&](const std::vector<Holders>& files) {
           return std::ranges::any_of(files, leans_on_memory);
         });
}

bool MetadataFileReplicator::guards_submitted_files(const RunMetadata& run, bool absent_too) const {
  if (run.has_last_saved()) return true;
  std::unordered_set<const Site*> guards;
  for (const auto& [name, member] : membership_.members()) {
    if (has_synced(member, run.id(), 0)) guards.insert(membership_.site(member.site));
  }
  const auto is_unguarded = [&](const Holders& file) {
    return file.empty() ? absent_too : std::none_of(file.begin(), file.end(), [&](const Site* site) {
      return guards.contains(site);
    });
  };
  return !holds_for_next_files(run, replica_index_, [&](const std::vector<Holders>& files) {
    return std::ranges::any_of(files, is_unguarded);
  });
}

bool MetadataFileReplicator::can_spare(const Member& draining_node) const {
  const auto has_news = [this](const wire::MetadataFileList::Item& item) { return is_news(item.head()); };
  const auto is_safe = [this](const auto& target) {
    return has_enough_copies(target.second, false,
                             std::min(membership_.room().safety(target.second.wanted), 2U));
  };
  return awaited_.empty() && std::ranges::none_of(draining_node.metadata_files.items(), has_news) &&
         std::ranges::all_of(targets_, is_safe);
}

}  // namespace halo
