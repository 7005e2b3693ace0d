#include "cluster/coordinator/facts/custodian.hpp"

#include "cluster/coordinator/facts/spare_saves.hpp"

namespace halo {
namespace {

constexpr Duration credit_time = 8s;
constexpr Duration pause_after_failed_salvage = 60s;

std::string key_for(const std::string& name, uint32_t seal) { return fmt::format("{} {}", name, seal); }

/// A node whose disk hangs says that it has no room and no copy, and may have any. So may one in doubt.
bool hides_its_copies(const Member& member) {
  return member.status().free_disk_bytes() == 0 || !member.inventory.doubt().empty();
}

bool cannot_read(const Member& member, const Piece& piece) {
  return std::ranges::count(member.inventory.unreadable(), piece.name) > 0;
}

bool lists_a_piece(const Roster& roster, const std::function<bool(const SaveId&)>& is_of_interest) {
  const auto matches = [&](const wire::Heartbeat::Copy& copy) {
    const std::optional<SaveId> id = id_in_name(copy.name());
    return id && !is_blob(copy.name()) && is_of_interest(*id);
  };
  return std::ranges::any_of(roster.members(), [&](const auto& entry) {
    return std::ranges::any_of(entry.second.inventory.copies(), matches);
  });
}

}  // namespace

Custodian::Custodian(const Services& services, const Registry& registry, const Roster& roster)
    : services_(services), registry_(registry), roster_(roster) {}

std::string Custodian::key_of(const Piece& piece) { return key_for(piece.name, piece.seal); }

bool Custodian::has_copy(const std::string& key) {
  index_copies();
  if (copies_.contains(key)) return true;
  const auto credit = credits_.find(key);
  return credit != credits_.end() && !credit->second.holders.empty();
}

HoldersPtr Custodian::holders() const {
  auto holders = std::make_shared<Holders>();
  for (const auto& [name, member] : roster_.members()) holders->push_back(member.as_holder());
  return holders;
}

void Custodian::index_copies() {
  if (std::exchange(indexed_version_, roster_.copies_version()) == roster_.copies_version()) return;
  copies_.clear();
  for (const auto& [name, member] : roster_.members()) {
    for (const auto& copy : member.inventory.copies())
      copies_[key_for(copy.name(), copy.seal())].push_back(name);
  }
  for (auto& [key, credit] : credits_) {
    const auto listed = copies_.find(key);
    std::erase_if(credit.holders, [&](const auto& holder) {
      const Member* member = roster_.find(holder.first);
      return !member || member->enrolment != holder.second ||
             (listed != copies_.end() && std::ranges::count(listed->second, holder.first) > 0);
    });
  }
}

bool Custodian::locate(Piece& piece) {
  index_copies();
  const std::string key = key_of(piece);
  const auto listed = copies_.find(key);
  piece.holders = listed == copies_.end() ? std::vector<std::string>() : listed->second;
  const auto credit = credits_.find(key);
  if (credit != credits_.end() && services_.loop.now() < credit->second.until) {
    for (const auto& [name, enrolment] : credit->second.holders) piece.holders.push_back(name);
  }
  return !piece.holders.empty();
}

bool Custodian::locate(Manifest& manifest) {
  bool whole = true;
  for (Piece& piece : manifest.pieces) whole &= locate(piece);
  return whole;
}

bool Custodian::needs_previous_save(const RunRecord& run) {
  if (run.previous_save().empty() || run.imported().empty() || run.saves().empty()) return false;
  const auto is_whole = [this](const std::string& listing) {
    Manifest manifest = Manifest::parse(view_of(listing));
    return locate(manifest);
  };
  return !is_whole(*run.saves().rbegin()) && !is_whole(run.imported());
}

RunFiles Custodian::files_of(const RunRecord& run) {
  RunFiles files = RunFiles::of(run);
  files.needs_previous = needs_previous_save(run);
  for (Piece* piece : files.pieces()) locate(*piece);
  return files;
}

std::set<uint64_t> Custodian::runs_with_spare_saves(uint64_t except_run) {
  std::set<uint64_t> runs;
  for (const RunRecord& run : registry_.record().runs()) {
    if (run.id() != except_run && !run.previous_save().empty() && !needs_previous_save(run))
      runs.insert(run.id());
  }
  return runs;
}

CopyCount Custodian::count(const Piece& piece, bool with_draining) const {
  CopyCounter counter;
  for (const std::string& name : piece.holders) {
    const Member& member = *roster_.find(name);
    if (member.counts(with_draining)) counter.add(member.status().machine(), member.medium());
  }
  return counter.count();
}

CopyCount Custodian::count(const RunRecord& run) {
  RunFiles files = files_of(run);
  CopyCount least = count(files.model, /*with_draining=*/true);
  for (const Piece* piece : files.pieces()) least = least_of(least, count(*piece, /*with_draining=*/true));
  return least;
}

CopyCount Custodian::room() const {
  Piece everywhere;
  for (const auto& [name, member] : roster_.members()) everywhere.holders.push_back(name);
  return count(everywhere);
}

bool Custodian::may_have(const Member& member, const Piece& piece) {
  return hides_its_copies(member) || std::ranges::count(piece.holders, member.name()) > 0 ||
         cannot_read(member, piece);
}

Redundancy Custodian::needed_for(const Piece& piece, const RunRecord& run, const CopyCount& room) {
  const Redundancy usual = redundancy_of(run.definition(), room.copies);
  const bool is_imported = !is_blob(piece.name) && id_in_name(piece.name).value_or(SaveId{}).epoch == 0;
  return is_imported ? irreplaceable(usual, room.machines) : usual;
}

bool Custodian::can_spare(const std::string& node) {
  const CopyCount most = room();
  const Member& member = *roster_.find(node);
  for (const RunRecord& run : registry_.record().runs()) {
    RunFiles files = files_and_spares_of(run, *this);
    for (const Piece* piece : files.pieces()) {
      if (piece->holders.empty() && !hides_its_copies(member) && salvage_sources(*piece).empty()) continue;
      const bool enough = count(*piece).meets(needed_for(*piece, run, most));
      if (!enough && may_have(member, *piece)) return false;
    }
  }
  return unreadable_last_copy(member).empty();
}

std::string Custodian::unreadable_last_copy(const Member& member) {
  if (member.inventory.unreadable().empty()) return "";
  for (const RunRecord& run : registry_.record().runs()) {
    RunFiles files = files_and_spares_of(run, *this);
    if (files.model.holders.empty() && cannot_read(member, files.model)) return files.model.name;
    // All else can be recomputed, unless part of the import is missing.
    if (!files.imported || locate(*files.imported)) continue;
    for (const Piece* piece : files.pieces()) {
      if (piece->holders.empty() && cannot_read(member, *piece)) return piece->name;
    }
  }
  return "";
}

std::vector<std::string> Custodian::salvage_sources(const Piece& piece) const {
  std::vector<std::string> sources;
  if (!piece.holders.empty() || unsalvageable_until_.contains(key_of(piece))) return sources;
  for (const auto& [name, member] : roster_.members()) {
    if (cannot_read(member, piece)) sources.push_back(name);
  }
  if (sources.size() >= 2) return sources;
  // When that node fails to give the piece, the new holder looks in the folders of nodes that have gone.
  for (const auto& [name, member] : roster_.members()) {
    if (member.medium() == Medium::shared) return {name};
  }
  return {};
}

void Custodian::note_failed_salvage(const Piece& piece) {
  unsalvageable_until_[key_of(piece)] = services_.loop.now() + pause_after_failed_salvage;
}

/// The nodes of one machine may share a disk, and those on shared storage all report the same room.
bool Custodian::has_room_for(uint64_t bytes, const Redundancy& redundancy,
                             std::span<const Piece> just_written) {
  std::map<std::string, uint64_t> unreported;
  for (Piece piece : just_written) {
    locate(piece);
    const auto listed = copies_.find(key_of(piece));
    for (const std::string& holder : piece.holders) {
      if (listed == copies_.end() || std::ranges::count(listed->second, holder) == 0)
        unreported[holder] += piece.bytes;
    }
  }
  std::map<std::string_view, uint64_t> machines;
  uint64_t shared_bytes = 0, shared_unreported = 0;
  for (const auto& [name, member] : roster_.members()) {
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
  uint64_t room = shared_bytes - std::min(shared_bytes, shared_unreported + VaultSettings().reserve_bytes);
  for (const auto& [machine, free_bytes] : machines) {
    const uint64_t usable = free_bytes - std::min(free_bytes, VaultSettings().reserve_bytes);
    room += redundancy.share_machines ? usable : std::min(usable, bytes);
  }
  return room >= bytes * redundancy.copies;
}

bool Custodian::lacks_room_for_copy(const Piece& piece, const Redundancy& redundancy) const {
  bool is_any_full = false;
  for (const auto& [name, member] : roster_.members()) {
    const auto is_as_good = [&, &place = member](const std::string& holder) {
      const Member& other = *roster_.find(holder);
      if (redundancy.share_machines) return &other == &place;
      return !other.leaving && other.status().machine() == place.status().machine();
    };
    if (member.leaving || std::ranges::any_of(piece.holders, is_as_good)) continue;
    const bool is_full = member.latest.disk_over_quota() ||
                         member.status().free_disk_bytes() < VaultSettings().reserve_bytes + piece.bytes;
    if (!is_full && !member.latest.disk_refuses()) return false;
    is_any_full |= is_full;
  }
  return is_any_full;
}

bool Custodian::previous_saves_are_in_the_way(const RunRecord& active) {
  if (!roster_.settled() || !roster_.roll_answered() || runs_with_spare_saves().empty()) return false;
  const Redundancy redundancy = redundancy_of(active.definition(), room().copies);
  if (!room().meets(redundancy)) return false;
  if (active.saves().empty()) return earlier_runs_are_in_the_way(0, redundancy);
  Manifest last = Manifest::parse(view_of(*active.saves().rbegin()));
  return locate(last) && !has_room_for(last.bytes() * 3 / 2, redundancy);
}

/// The margin is for what comes with no forecast, such as an import: those saves take at most half of the
/// room that it would have without them.
bool Custodian::earlier_runs_are_in_the_way(uint64_t save_bytes, const Redundancy& redundancy) {
  uint64_t margin_bytes = 0;
  bool has_any = false;
  for (const RunRecord& run : registry_.record().runs()) {
    if (run.previous_save().empty() || &run == registry_.active_run() || needs_previous_save(run)) continue;
    has_any = true;
    margin_bytes += Manifest::parse(view_of(run.previous_save())).bytes();
  }
  return has_any && !has_room_for(2 * save_bytes + margin_bytes, redundancy);
}

bool Custodian::awaits_deletions(const RunRecord& run) const {
  const RunFiles files = RunFiles::of(run);
  std::set<SaveId> kept;
  for (const Manifest& save : files.saves) kept.insert(save.id);
  if (files.previous) kept.insert(files.previous->id);
  for (const std::string& spare : run.spare_saves()) kept.insert(Manifest::parse(view_of(spare)).id);
  return lists_a_piece(roster_, [&](const SaveId& id) {
    return id.run == run.id() && id.epoch != 0 && id.step < run.last_saved().step() && !kept.contains(id);
  });
}

bool Custodian::awaits_deletions(const std::set<SaveId>& saves) const {
  return lists_a_piece(roster_, [&](const SaveId& id) { return saves.contains(id); });
}

std::string Custodian::irreplaceable_loss(const RunRecord& run) {
  if (!roster_.settled()) return "";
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
  if (run.origin() == 0 || find_run(registry_.record(), run.origin()) == nullptr) return advice;
  return fmt::format("{} if you add --from-run {} --from-step {}", advice, run.origin(),
                     run.definition().first_step());
}

void Custodian::credit(Piece& piece, Duration ordered) {
  index_copies();
  ++changes_;
  const std::string key = key_of(piece);
  const auto listed = copies_.find(key);
  Credit& credit = credits_[key] = {.until = services_.loop.now() + credit_time};
  for (const std::string& name : std::exchange(piece.holders, {})) {
    const Member* member = roster_.find(name);
    const bool is_listed = listed != copies_.end() && std::ranges::count(listed->second, name) > 0;
    if (member && member->joined <= ordered && !is_listed) credit.holders[name] = member->enrolment;
  }
}

void Custodian::credit(std::vector<Piece>& pieces, Duration ordered) {
  for (Piece& piece : pieces) credit(piece, ordered);
}

void Custodian::forget_credits() {
  changes_ += credits_.size();
  credits_.clear();
}

uint64_t Custodian::version() {
  const Duration now = services_.loop.now();
  changes_ += std::erase_if(credits_, [&](const auto& entry) { return entry.second.until < now; });
  changes_ += std::erase_if(unsalvageable_until_, [&](const auto& entry) { return entry.second < now; });
  return roster_.copies_version() + changes_;
}

}  // namespace halo
