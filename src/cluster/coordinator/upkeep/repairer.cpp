#include "cluster/coordinator/upkeep/repairer.hpp"

#include "cluster/coordinator/facts/spare_saves.hpp"

namespace halo {
namespace {

constexpr Duration check_period = 2s;
/// Room may appear while neither the metadata nor any copy changes.
constexpr Duration room_period = 60s;
constexpr Duration pause_after_failed_repair = 5s;

bool has_spares_to_settle(const Metadata& metadata, ReplicaIndex& replica_index) {
  return std::ranges::any_of(metadata.runs(), [&](const RunMetadata& run) {
    if (run.spare_saves().empty()) return false;
    RunMetadata settled = run;
    return settle_spares(settled, replica_index);
  });
}

}  // namespace

Repairer::Repairer(const Services& services, Registry& registry, Membership& membership,
                   ReplicaIndex& replica_index)
    : services_(services), registry_(registry), membership_(membership), replica_index_(replica_index) {}

bool Repairer::insist_on_blobs(const RunMetadata& run) {
  RunFiles files = RunFiles::blobs_of(run);
  const Redundancy wanted = redundancy_of(run.definition(), replica_index_.room().copies);
  // A log segment with no copy is recomputed. The model is stored again by the nodes, which have it loaded.
  const auto lacking = [&](Shard& blob) {
    return replica_index_.locate(blob) && !replica_index_.count(blob).meets(wanted);
  };
  urgent_ = !replica_index_.locate(files.model) || lacking(files.model) ||
            std::ranges::any_of(files.log_segments, lacking);
  return !urgent_;
}

void Repairer::advance(Pace pace) {
  using enum Shortfall::Urgency;
  const Duration now = services_.loop.now();
  const bool is_paused = pace == Pace::paused;
  if (repair_ && (is_paused ? urgency_ != last_irreplaceable_copy : is_overtaken())) {
    repair_.reset();
    checked_version_ = 0;
  }
  if (std::exchange(was_paused_, is_paused) != is_paused) checked_version_ = 0;
  const auto has_import = [](const RunMetadata& run) { return !run.imported().empty(); };
  if (is_paused && std::ranges::none_of(registry_.metadata().runs(), has_import)) return;
  if (!is_paused && registry_.idle() && std::exchange(lacks_room_, false)) drop_spare_saves();
  if (repair_ && pace == Pace::hurried) repair_->hurry();
  const bool due = (urgent_ && failed_repairs_ == 0) || (now >= next_check_ && membership_.settled());
  if (repair_ || !due || !membership_.roll_answered()) return;

  const uint64_t version = replica_index_.version() + registry_.metadata().version() + now / room_period;
  const bool confirmed = std::exchange(confirming_, false);
  if (std::exchange(checked_version_, version) == version && !confirmed) return;
  if (!is_paused && has_spares_to_settle(registry_.metadata(), replica_index_)) {
    checked_version_ = 0;
    if (registry_.idle()) {
      return registry_.change([&](Metadata& metadata) {
        for (RunMetadata& run : *metadata.mutable_runs()) settle_spares(run, replica_index_);
      });
    }
  }
  std::vector<Shortfall> shortfalls = find_shortfalls();
  if (is_paused)
    std::erase_if(shortfalls, [](const Shortfall& one) { return one.urgency != last_irreplaceable_copy; });
  if (shortfalls.empty()) {
    failed_repairs_ = 0;
    next_check_ = now + check_period;
  } else if (confirmed) {
    // After a failure another shortfall has its turn.
    repair(std::move(shortfalls[failed_repairs_ % shortfalls.size()]));
  } else {
    confirming_ = true;
    membership_.call_roll();
  }
}

/// Whether some shard has come down to its last copy during a repair that is less urgent.
bool Repairer::is_overtaken() {
  const Duration now = services_.loop.now();
  if (urgency_ <= Shortfall::Urgency::last_copy || failed_repairs_ != 0 || now < next_look_at_urgency_)
    return false;
  next_look_at_urgency_ = now + check_period;
  const std::vector<Shortfall> shortfalls = find_shortfalls();
  return !shortfalls.empty() && shortfalls.front().urgency <= Shortfall::Urgency::last_copy;
}

void Repairer::drop_spare_saves() {
  std::set<uint64_t> runs;
  for (const RunMetadata& run : registry_.metadata().runs()) {
    if (run.previous_save().empty() || run.saves().empty()) continue;
    Manifest last = Manifest::parse(view_of(*run.saves().rbegin()));
    if (replica_index_.locate(last)) runs.insert(run.id());
  }
  if (runs.empty()) return;
  if (runs.size() > 1 && registry_.active_run()) runs.erase(registry_.active_run()->id());
  services_.log("{} runs give up the save before their last, to make room for copies", runs.size());
  failures_.clear();
  registry_.change([&](Metadata& metadata) { drop_previous_saves(metadata, runs); });
}

std::string Repairer::failure_for(const Member& member) {
  if (failures_.empty()) return "";
  for (const RunMetadata& run : registry_.metadata().runs()) {
    RunFiles files = files_and_spares_of(run, replica_index_);
    for (const Shard* shard : files.shards()) {
      const auto failure = failures_.find(ReplicaIndex::key_of(*shard));
      if (failure != failures_.end() && ReplicaIndex::may_have(member, *shard)) return failure->second;
    }
  }
  return "";
}

bool Repairer::moves_previous_save_of(const Member& draining_node) {
  const auto awaits_try = [&](const Shard& shard) {
    return std::ranges::count(shard.replicas, draining_node.name()) > 0 &&
           !tried_[draining_node.session].contains(ReplicaIndex::key_of(shard));
  };
  return std::ranges::any_of(registry_.metadata().runs(), [&](const RunMetadata& run) {
    return std::ranges::any_of(shortfall_of_previous(run).shards, awaits_try);
  });
}

/// Only the copies on draining nodes are made again.
Repairer::Shortfall Repairer::shortfall_of_previous(const RunMetadata& run) {
  Shortfall shortfall{.needed = {0}, .is_of_previous = true};
  const auto is_leaving = [](const auto& member) { return member.second.leaving; };
  if (run.previous_save().empty() || run.saves().empty() ||
      std::ranges::none_of(membership_.members(), is_leaving))
    return shortfall;
  const CopyCount most = replica_index_.room();
  shortfall.redundancy = redundancy_of(run.definition(), most.copies);
  Manifest previous = Manifest::parse(view_of(run.previous_save()));
  if (!most.meets(shortfall.redundancy) || !replica_index_.locate(previous)) return shortfall;
  for (const Shard& shard : previous.shards) {
    const auto awaits_try = [&](const std::string& replica) {
      const Member& member = *membership_.find(replica);
      return member.leaving && !tried_[member.session].contains(ReplicaIndex::key_of(shard));
    };
    if (!replica_index_.count(shard).meets(shortfall.redundancy) &&
        std::ranges::any_of(shard.replicas, awaits_try))
      shortfall.shards.push_back(shard);
  }
  if (shortfall.shards.empty()) return shortfall;
  Manifest last = Manifest::parse(view_of(*run.saves().rbegin()));
  if (replica_index_.locate(last)) shortfall.other_save = std::move(last.shards);
  return shortfall;
}

/// The files of an imported run that lie on disks which take no metadata files, and the most such copies of
/// one. Those count for nothing: the run may not begin on them, and would not come back with them.
std::pair<std::vector<Shard*>, unsigned> Repairer::without_metadata_files(RunFiles& files) const {
  std::pair<std::vector<Shard*>, unsigned> found;
  if (!files.imported) return found;
  std::vector<Shard*> submitted{&files.model};
  for (Shard& shard : files.imported->shards) submitted.push_back(&shard);
  for (Shard* shard : submitted) {
    const auto copies =
        static_cast<unsigned>(std::ranges::count_if(shard->replicas, [&](const std::string& name) {
          return membership_.find(name)->metadata_files.disk_fails();
        }));
    if (copies != 0) found.first.push_back(shard);
    found.second = std::max(found.second, copies);
  }
  return found;
}

/// Those whose copies share a rack, although another has room for them and two saves. They get one copy more,
/// which goes there.
std::vector<Shard*> Repairer::in_one_rack(std::vector<Shard*> shards, const RunFiles& files) const {
  std::map<std::string, uint64_t> room;  // of each rack's emptiest disk
  for (const auto& [name, member] : membership_.members()) {
    const Replica place = member.as_replica();
    if (!place.leaving && !place.last_resort && !place.rack.empty())
      room[place.rack] = std::max(room[place.rack], place.free_bytes);
  }
  uint64_t bytes =
      CheckpointSettings().reserve_bytes + (files.saves.empty() ? 0 : 2 * files.saves.back().bytes());
  if (room.empty()) return {};
  std::erase_if(shards, [&](const Shard* shard) {
    std::set<std::string_view> its_racks;
    for (const std::string& name : shard->replicas) its_racks.insert(membership_.find(name)->status().rack());
    const auto takes_it = [&](const auto& rack) {
      return !its_racks.contains(rack.first) && rack.second >= bytes + shard->bytes;
    };
    if (shard->replicas.size() < 2 || its_racks.size() > 1 || its_racks.contains("") ||
        std::ranges::none_of(room, takes_it))
      return true;
    bytes += shard->bytes;
    return false;
  });
  return shards;
}

/// Adds what the run's files lack. The model and the history are small, and the dearest to lose, so they go
/// first and get one copy more.
void Repairer::add_shortfalls(const RunMetadata& run, RunFiles& files, std::vector<Shortfall>& shortfalls) {
  using enum Shortfall::Urgency;
  const CopyCount most = replica_index_.room();
  const Redundancy usual = redundancy_of(run.definition(), most.copies);
  const uint32_t places = usual.share_machines ? most.copies : most.machines;
  const auto add = [&](const std::vector<Shard*>& shards, uint32_t needed, uint32_t wanted,
                       Shortfall::Urgency urgency) {
    Shortfall shortfall{.redundancy = {std::min(wanted, places), usual.share_machines},
                        .needed = {std::min(needed, places), usual.share_machines},
                        .urgency = urgency};
    for (const Shard* shard : shards) {
      if (!shard->replicas.empty() && !replica_index_.count(*shard).meets(shortfall.redundancy))
        shortfall.shards.push_back(*shard);
    }
    if (shortfall.shards.empty()) return;
    if (files.previous && replica_index_.locate(*files.previous))
      shortfall.other_save = files.previous->shards;
    shortfalls.push_back(std::move(shortfall));
  };
  const auto last_copies = [](std::vector<Shard*> shards) {
    std::erase_if(shards, [](const Shard* shard) { return shard->replicas.size() != 1; });
    return shards;
  };
  std::vector<Shard*> blobs{&files.model}, imported;
  for (Shard& log_segment : files.log_segments) blobs.push_back(&log_segment);
  if (files.imported) {
    for (Shard& shard : files.imported->shards) imported.push_back(&shard);
  }
  const uint32_t copies = usual.copies, of_import = irreplaceable(usual, places).copies;
  add(last_copies(imported), copies, copies, last_irreplaceable_copy);
  add(last_copies(files.shards()), copies, copies, last_copy);
  add(blobs, copies, copies + 1, ordinary);
  add(imported, of_import, of_import, ordinary);
  add(files.shards(), copies, copies, ordinary);
  const auto [without_metadata_file, uncounted] = without_metadata_files(files);
  add(without_metadata_file, copies, copies + uncounted, ordinary);
  for (Shard* blob : in_one_rack(blobs, files)) add({blob}, copies, blob->replicas.size() + 1, ordinary);
  add(in_one_rack(imported, files), copies, of_import + 1, can_wait);
  add(in_one_rack(files.shards(), files), copies, copies + 1, can_wait);
}

/// The most urgent first.
std::vector<Repairer::Shortfall> Repairer::find_shortfalls() {
  std::vector<Shortfall> shortfalls;
  Shortfall salvage{.urgency = Shortfall::Urgency::last_copy, .is_salvage = true};
  auto was_given = std::exchange(given_to_, {});
  const auto& runs = registry_.metadata().runs();
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    RunFiles files = files_and_spares_of(*run, replica_index_);
    for (const Shard* shard : files.shards()) {
      if (!was_given.empty()) given_to_.insert(was_given.extract(ReplicaIndex::key_of(*shard)));
      if (std::vector<std::string> sources = replica_index_.salvage_sources(*shard); !sources.empty())
        salvage.shards.emplace_back(*shard).replicas = std::move(sources);
    }
    add_shortfalls(*run, files, shortfalls);
  }
  auto had_failed = std::exchange(failures_, {});
  for (const Shortfall& shortfall : shortfalls) {
    for (const Shard& shard : shortfall.shards) {
      if (!replica_index_.count(shard).meets(shortfall.needed))
        failures_.insert(had_failed.extract(ReplicaIndex::key_of(shard)));
    }
  }
  if (!salvage.shards.empty()) return {std::move(salvage)};
  if (std::ranges::none_of(membership_.members(), [](const auto& member) { return member.second.leaving; }))
    tried_.clear();
  for (const RunMetadata& run : runs) {
    if (Shortfall previous = shortfall_of_previous(run); !previous.shards.empty())
      shortfalls.push_back(std::move(previous));
  }
  std::ranges::stable_sort(shortfalls, {}, &Shortfall::urgency);
  return shortfalls;
}

/// A node that was given one of the shards, and no longer has it, may lose it again. Only a node on
/// shared storage can salvage from the folders there.
ReplicasPtr Repairer::places_for(const Shortfall& shortfall) const {
  std::set<std::string> losers;
  for (const Shard& shard : shortfall.shards) {
    const auto given = given_to_.find(ReplicaIndex::key_of(shard));
    if (given == given_to_.end()) continue;
    for (const std::string& name : given->second) {
      if (std::ranges::count(shard.replicas, name) == 0) losers.insert(name);
    }
  }
  auto places = std::make_shared<Replicas>(*replica_index_.replicas());
  const bool needs_shared =
      shortfall.is_salvage && std::ranges::count(*places, Medium::shared, &Replica::medium) != 0;
  for (Replica& place : *places)
    place.last_resort |= losers.contains(place.name) || (needs_shared && place.medium != Medium::shared);
  return places;
}

void Repairer::repair(Shortfall shortfall) {
  const ReplicasPtr places = places_for(shortfall);
  const auto done = [this, shortfall](RepairResult result) {
    take(shortfall, std::move(result));
    repair_.reset();
  };
  repairing_since_ = services_.loop.now();
  next_look_at_urgency_ = repairing_since_ + check_period;
  urgency_ = shortfall.urgency;
  if (shortfall.is_salvage) {
    services_.log("salvaging {} shards, of which no node has a sound copy", shortfall.shards.size());
    repair_ = services_.checkpoint_store.salvage(shortfall.shards, places, done);
    return;
  }
  services_.log("copying {} shards that have fewer than {} copies", shortfall.shards.size(),
                shortfall.redundancy.copies);
  if (!shortfall.other_save.empty())
    shortfall.redundancy.used_pairs = std::make_shared<ReplicaPairs>(pairs_in(shortfall.other_save, *places));
  repair_ = services_.checkpoint_store.repair(shortfall.shards, places, shortfall.redundancy, done);
  if (urgency_ <= Shortfall::Urgency::last_copy) repair_->hurry();
}

/// Credit for the old copies too would keep a lost one listed for as long as repairs from it kept failing.
void Repairer::take(const Shortfall& shortfall, RepairResult result) {
  for (size_t index = 0; index < result.shards.size(); ++index) {
    Shard& shard = result.shards[index];
    std::erase_if(shard.replicas, [&](const std::string& name) {
      return !shortfall.is_salvage && std::ranges::count(shortfall.shards[index].replicas, name) > 0;
    });
    if (shard.replicas.empty() && shortfall.is_salvage) replica_index_.note_failed_salvage(shard);
    if (shard.replicas.empty()) continue;
    given_to_[ReplicaIndex::key_of(shard)].insert(shard.replicas.begin(), shard.replicas.end());
    replica_index_.credit(shard, repairing_since_);
  }
  for (Shard shard : shortfall.shards) {
    const std::string key = ReplicaIndex::key_of(shard);
    failures_.erase(key);
    replica_index_.locate(shard);
    for (const std::string& replica : shard.replicas) {
      const Member& member = *membership_.find(replica);
      if (shortfall.is_of_previous && member.leaving) tried_[member.session].insert(key);
    }
    if (result.failure.empty() || replica_index_.count(shard).meets(shortfall.needed)) continue;
    if (!shortfall.is_salvage) failures_[key] = result.failure;
    if (replica_index_.lacks_room_for_copy(shard, shortfall.needed)) make_room();
  }
  checked_version_ = 0;
  if (result.failure.empty()) return;
  services_.log("cannot make all copies: {}", result.failure);
  if (shortfall.is_salvage) return;
  ++failed_repairs_;
  next_check_ = services_.loop.now() + pause_after_failed_repair;
}

}  // namespace halo
