#include "cluster/coordinator/facts/replica_index.hpp"

#include "cluster/coordinator/facts/spare_saves.hpp"

namespace halo {
namespace {

constexpr Duration credit_time = 8s;
constexpr Duration pause_after_failed_salvage = 60s;

std::string key_for(const std::string& name, uint32_t index_checksum) {
  return fmt::format("{} {}", name, index_checksum);
}

/// A node whose disk hangs says that it has no room and no copy, and may have any. So may one in doubt.
bool hides_its_copies(const Member& member) {
  return member.status().free_disk_bytes() == 0 || !member.inventory.doubt().empty();
}

bool cannot_read(const Member& member, const Shard& shard) {
  return std::ranges::count(member.inventory.unreadable(), shard.name) > 0;
}

bool lists_a_shard(const Membership& membership, const std::function<bool(const SaveId&)>& is_of_interest) {
  const auto matches = [&](const wire::Heartbeat::Copy& copy) {
    const std::optional<SaveId> id = id_in_name(copy.name());
    return id && !is_blob(copy.name()) && is_of_interest(*id);
  };
  return std::ranges::any_of(membership.members(), [&](const auto& entry) {
    return std::ranges::any_of(entry.second.inventory.copies(), matches);
  });
}

}  // namespace

ReplicaIndex::ReplicaIndex(const Services& services, const Registry& registry, const Membership& membership)
    : services_(services), registry_(registry), membership_(membership) {}

std::string ReplicaIndex::key_of(const Shard& shard) { return key_for(shard.name, shard.index_checksum); }

bool ReplicaIndex::has_copy(const std::string& key) {
  index_copies();
  if (copies_.contains(key)) return true;
  const auto credit = credits_.find(key);
  return credit != credits_.end() && !credit->second.replicas.empty();
}

ReplicasPtr ReplicaIndex::replicas() const {
  auto replicas = std::make_shared<Replicas>();
  for (const auto& [name, member] : membership_.members()) replicas->push_back(member.as_replica());
  return replicas;
}

void ReplicaIndex::index_copies() {
  if (std::exchange(indexed_version_, membership_.copies_version()) == membership_.copies_version()) return;
  copies_.clear();
  for (const auto& [name, member] : membership_.members()) {
    for (const auto& copy : member.inventory.copies())
      copies_[key_for(copy.name(), copy.index_checksum())].push_back(name);
  }
  for (auto& [key, credit] : credits_) {
    const auto listed = copies_.find(key);
    std::erase_if(credit.replicas, [&](const auto& replica) {
      const Member* member = membership_.find(replica.first);
      return !member || member->session != replica.second ||
             (listed != copies_.end() && std::ranges::count(listed->second, replica.first) > 0);
    });
  }
}

bool ReplicaIndex::locate(Shard& shard) {
  index_copies();
  const std::string key = key_of(shard);
  const auto listed = copies_.find(key);
  shard.replicas = listed == copies_.end() ? std::vector<std::string>() : listed->second;
  const auto credit = credits_.find(key);
  if (credit != credits_.end() && services_.loop.now() < credit->second.until) {
    for (const auto& [name, session] : credit->second.replicas) shard.replicas.push_back(name);
  }
  return !shard.replicas.empty();
}

bool ReplicaIndex::locate(Manifest& manifest) {
  bool whole = true;
  for (Shard& shard : manifest.shards) whole &= locate(shard);
  return whole;
}

bool ReplicaIndex::needs_previous_save(const RunMetadata& run) {
  if (run.previous_save().empty() || run.imported().empty() || run.saves().empty()) return false;
  const auto is_whole = [this](const std::string& listing) {
    Manifest manifest = Manifest::parse(view_of(listing));
    return locate(manifest);
  };
  return !is_whole(*run.saves().rbegin()) && !is_whole(run.imported());
}

RunFiles ReplicaIndex::files_of(const RunMetadata& run) {
  RunFiles files = RunFiles::of(run);
  files.needs_previous = needs_previous_save(run);
  for (Shard* shard : files.shards()) locate(*shard);
  return files;
}

std::set<uint64_t> ReplicaIndex::runs_with_spare_saves(uint64_t except_run) {
  std::set<uint64_t> runs;
  for (const RunMetadata& run : registry_.metadata().runs()) {
    if (run.id() != except_run && !run.previous_save().empty() && !needs_previous_save(run))
      runs.insert(run.id());
  }
  return runs;
}

CopyCount ReplicaIndex::count(const Shard& shard, bool with_draining) const {
  CopyCounter counter;
  for (const std::string& name : shard.replicas) {
    const Member& member = *membership_.find(name);
    if (member.counts(with_draining)) counter.add(member.status().machine(), member.medium());
  }
  return counter.count();
}

CopyCount ReplicaIndex::count(const RunMetadata& run) {
  RunFiles files = files_of(run);
  CopyCount least = count(files.model, /*with_draining=*/true);
  for (const Shard* shard : files.shards()) least = least_of(least, count(*shard, /*with_draining=*/true));
  return least;
}

CopyCount ReplicaIndex::room() const {
  Shard everywhere;
  for (const auto& [name, member] : membership_.members()) everywhere.replicas.push_back(name);
  return count(everywhere);
}

bool ReplicaIndex::may_have(const Member& member, const Shard& shard) {
  return hides_its_copies(member) || std::ranges::count(shard.replicas, member.name()) > 0 ||
         cannot_read(member, shard);
}

Redundancy ReplicaIndex::needed_for(const Shard& shard, const RunMetadata& run, const CopyCount& room) {
  const Redundancy usual = redundancy_of(run.definition(), room.copies);
  const bool is_imported = !is_blob(shard.name) && id_in_name(shard.name).value_or(SaveId{}).epoch == 0;
  return is_imported ? irreplaceable(usual, room.machines) : usual;
}

bool ReplicaIndex::can_spare(const std::string& node) {
  const CopyCount most = room();
  const Member& member = *membership_.find(node);
  for (const RunMetadata& run : registry_.metadata().runs()) {
    RunFiles files = files_and_spares_of(run, *this);
    for (const Shard* shard : files.shards()) {
      if (shard->replicas.empty() && !hides_its_copies(member) && salvage_sources(*shard).empty()) continue;
      const bool enough = count(*shard).meets(needed_for(*shard, run, most));
      if (!enough && may_have(member, *shard)) return false;
    }
  }
  return unreadable_last_copy(member).empty();
}

std::string ReplicaIndex::unreadable_last_copy(const Member& member) {
  if (member.inventory.unreadable().empty()) return "";
  for (const RunMetadata& run : registry_.metadata().runs()) {
    RunFiles files = files_and_spares_of(run, *this);
    if (files.model.replicas.empty() && cannot_read(member, files.model)) return files.model.name;
    // All else can be recomputed, unless part of the import is missing.
    if (!files.imported || locate(*files.imported)) continue;
    for (const Shard* shard : files.shards()) {
      if (shard->replicas.empty() && cannot_read(member, *shard)) return shard->name;
    }
  }
  return "";
}

std::vector<std::string> ReplicaIndex::salvage_sources(const Shard& shard) const {
  std::vector<std::string> sources;
  if (!shard.replicas.empty() || unsalvageable_until_.contains(key_of(shard))) return sources;
  for (const auto& [name, member] : membership_.members()) {
    if (cannot_read(member, shard)) sources.push_back(name);
  }
  if (sources.size() >= 2) return sources;
  // When that node fails to give the shard, the new replica looks in the folders of nodes that have gone.
  for (const auto& [name, member] : membership_.members()) {
    if (member.medium() == Medium::shared) return {name};
  }
  return {};
}

void ReplicaIndex::note_failed_salvage(const Shard& shard) {
  unsalvageable_until_[key_of(shard)] = services_.loop.now() + pause_after_failed_salvage;
}

/// The nodes of one machine may share a disk, and those on shared storage all report the same room.
bool ReplicaIndex::has_room_for(uint64_t bytes, const Redundancy& redundancy,
                                std::span<const Shard> just_written) {
  std::map<std::string, uint64_t> unreported;
  for (Shard shard : just_written) {
    locate(shard);
    const auto listed = copies_.find(key_of(shard));
    for (const std::string& replica : shard.replicas) {
      if (listed == copies_.end() || std::ranges::count(listed->second, replica) == 0)
        unreported[replica] += shard.bytes;
    }
  }
  std::map<std::string_view, uint64_t> machines;
  uint64_t shared_bytes = 0, shared_unreported = 0;
  for (const auto& [name, member] : membership_.members()) {
    if (member.leaving) continue;
    const uint64_t reported = member.latest.disk_over_quota() ? 0 : member.status().free_disk_bytes();
    if (member.medium() == Medium::shared) {
      shared_bytes = std::max(shared_bytes, reported);
      shared_unreported += unreported[name];
    } else {
      uint64_t& free_bytes = machines[member.status().machine()];
      free_bytes = std::max(free_bytes, reported - std::min(reported, unreported[name]));
    }
  }
  uint64_t room =
      shared_bytes - std::min(shared_bytes, shared_unreported + CheckpointSettings().reserve_bytes);
  for (const auto& [machine, free_bytes] : machines) {
    const uint64_t usable = free_bytes - std::min(free_bytes, CheckpointSettings().reserve_bytes);
    room += redundancy.share_machines ? usable : std::min(usable, bytes);
  }
  return room >= bytes * redundancy.copies;
}

bool ReplicaIndex::lacks_room_for_copy(const Shard& shard, const Redundancy& redundancy) const {
  bool is_any_full = false;
  for (const auto& [name, member] : membership_.members()) {
    const auto is_as_good = [&, &place = member](const std::string& replica) {
      const Member& other = *membership_.find(replica);
      if (redundancy.share_machines) return &other == &place;
      return !other.leaving && other.status().machine() == place.status().machine();
    };
    if (member.leaving || std::ranges::any_of(shard.replicas, is_as_good)) continue;
    const bool is_full = member.latest.disk_over_quota() ||
                         member.status().free_disk_bytes() < CheckpointSettings().reserve_bytes + shard.bytes;
    if (!is_full && !member.latest.disk_refuses()) return false;
    is_any_full |= is_full;
  }
  return is_any_full;
}

bool ReplicaIndex::previous_saves_are_in_the_way(const RunMetadata& active) {
  if (!membership_.settled() || !membership_.roll_answered() || runs_with_spare_saves().empty()) return false;
  const Redundancy redundancy = redundancy_of(active.definition(), room().copies);
  if (!room().meets(redundancy)) return false;
  if (active.saves().empty()) return earlier_runs_are_in_the_way(0, redundancy);
  Manifest last = Manifest::parse(view_of(*active.saves().rbegin()));
  return locate(last) && !has_room_for(last.bytes() * 3 / 2, redundancy);
}

/// The margin is for what comes with no forecast, such as an import: those saves take at most half of the
/// room that it would have without them.
bool ReplicaIndex::earlier_runs_are_in_the_way(uint64_t save_bytes, const Redundancy& redundancy) {
  uint64_t margin_bytes = 0;
  bool has_any = false;
  for (const RunMetadata& run : registry_.metadata().runs()) {
    if (run.previous_save().empty() || &run == registry_.active_run() || needs_previous_save(run)) continue;
    has_any = true;
    margin_bytes += Manifest::parse(view_of(run.previous_save())).bytes();
  }
  return has_any && !has_room_for(2 * save_bytes + margin_bytes, redundancy);
}

bool ReplicaIndex::awaits_deletions(const RunMetadata& run) const {
  const RunFiles files = RunFiles::of(run);
  std::set<SaveId> kept;
  for (const Manifest& save : files.saves) kept.insert(save.id);
  if (files.previous) kept.insert(files.previous->id);
  for (const std::string& spare : run.spare_saves()) kept.insert(Manifest::parse(view_of(spare)).id);
  return lists_a_shard(membership_, [&](const SaveId& id) {
    return id.run == run.id() && id.epoch != 0 && id.step < run.last_saved().step() && !kept.contains(id);
  });
}

bool ReplicaIndex::awaits_deletions(const std::set<SaveId>& saves) const {
  return lists_a_shard(membership_, [&](const SaveId& id) { return saves.contains(id); });
}

std::string ReplicaIndex::irreplaceable_loss(const RunMetadata& run) {
  if (!membership_.settled()) return "";
  RunFiles files = RunFiles::of(run);
  if (!locate(files.model)) {
    return "no machine that is here has the run's model, without which it cannot be restored or read: bring "
           "one back, or give `halo submit` the same model again";
  }
  if (!files.imported || locate(*files.imported)) return "";
  if (needs_previous_save(run) && locate(*files.previous)) {
    return "parts of the imported state and of the last saved step are on no machine that is here: that step "
           "is recomputed from the one before it, once no other run is active";
  }
  const std::string advice =
      "part of the imported state is on no machine that is here, so nothing can be recomputed from it: "
      "bring a machine back, or give the same `halo submit` again, which stores it anew";
  // The run began from this cluster's latest, which is no longer its origin.
  if (run.origin() == 0 || find_run(registry_.metadata(), run.origin()) == nullptr) return advice;
  return fmt::format("{} if you add --from-run {} --from-step {}", advice, run.origin(),
                     run.definition().first_step());
}

void ReplicaIndex::credit(Shard& shard, Duration ordered) {
  index_copies();
  ++changes_;
  const std::string key = key_of(shard);
  const auto listed = copies_.find(key);
  Credit& credit = credits_[key] = {.until = services_.loop.now() + credit_time};
  for (const std::string& name : std::exchange(shard.replicas, {})) {
    const Member* member = membership_.find(name);
    const bool is_listed = listed != copies_.end() && std::ranges::count(listed->second, name) > 0;
    if (member && member->joined <= ordered && !is_listed) credit.replicas[name] = member->session;
  }
}

void ReplicaIndex::credit(std::vector<Shard>& shards, Duration ordered) {
  for (Shard& shard : shards) credit(shard, ordered);
}

void ReplicaIndex::forget_credits() {
  changes_ += credits_.size();
  credits_.clear();
}

uint64_t ReplicaIndex::version() {
  const Duration now = services_.loop.now();
  changes_ += std::erase_if(credits_, [&](const auto& entry) { return entry.second.until < now; });
  changes_ += std::erase_if(unsalvageable_until_, [&](const auto& entry) { return entry.second < now; });
  return membership_.copies_version() + changes_;
}

}  // namespace halo
