#include "cluster/coordinator/facts/custodian.hpp"

#include <set>

#include "cluster/run_ids.hpp"

namespace halo {
namespace {

constexpr Duration credit_time = 8s;
constexpr Duration pin_time = 30s;
/// A copy that was on its way may arrive after the order that would have deleted it.
constexpr Duration tidying_period = 60s;
constexpr Duration check_period = 2s;
constexpr Duration pause_after_failed_repair = 5s;
constexpr uint64_t every_step = std::numeric_limits<uint64_t>::max();

std::string key_of(const std::string& name, uint32_t seal) { return fmt::format("{} {}", name, seal); }

}  // namespace

Custodian::Custodian(const Services& services, const Registry& registry, Roster& roster)
    : services_(services), registry_(registry), roster_(roster) {}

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
      copies_[key_of(copy.name(), copy.seal())].push_back(name);
  }
}

bool Custodian::locate(Piece& piece) {
  index_copies();
  const std::string key = key_of(piece.name, piece.seal);
  const auto listed = copies_.find(key);
  piece.holders = listed == copies_.end() ? std::vector<std::string>() : listed->second;
  const auto credit = credits_.find(key);
  if (credit != credits_.end() && services_.loop.now() < credit->second.until) {
    for (const std::string& name : credit->second.holders) {
      if (roster_.find(name) && std::ranges::count(piece.holders, name) == 0) piece.holders.push_back(name);
    }
  }
  return !piece.holders.empty();
}

bool Custodian::locate(Manifest& manifest) {
  bool whole = true;
  for (Piece& piece : manifest.pieces) whole &= locate(piece);
  return whole;
}

RunFiles Custodian::files_of(const RunRecord& run) {
  RunFiles files = RunFiles::of(run);
  for (Piece* piece : files.pieces()) locate(*piece);
  return files;
}

CopyCount Custodian::count(const Piece& piece) const {
  CopyCount count;
  std::set<std::string_view> machines;
  for (const std::string& name : piece.holders) {
    const Member& member = *roster_.find(name);
    if (member.leaving) continue;
    ++count.copies;
    machines.insert(member.status().machine());
  }
  count.machines = static_cast<uint32_t>(machines.size());
  return count;
}

CopyCount Custodian::count(const RunRecord& run) {
  RunFiles files = files_of(run);
  CopyCount least = count(files.model);
  for (const Piece* piece : files.pieces()) {
    const CopyCount one = count(*piece);
    least = {std::min(least.copies, one.copies), std::min(least.machines, one.machines)};
  }
  return least;
}

/// The most copies that a piece could have.
CopyCount Custodian::room() const {
  Piece everywhere;
  for (const auto& [name, member] : roster_.members()) everywhere.holders.push_back(name);
  return count(everywhere);
}

bool Custodian::can_spare(const std::string& node) {
  const uint32_t nodes = room().copies;
  // A node whose disk hangs says that it has no room and no copy, and may have any.
  const bool may_hold_any = roster_.find(node)->status().free_disk_bytes() == 0;
  for (const RunRecord& run : registry_.record().runs()) {
    RunFiles files = files_of(run);
    for (const Piece* piece : files.pieces()) {
      const bool enough = count(*piece).meets(redundancy_of(run.definition(), nodes));
      if (!enough && (may_hold_any || std::ranges::count(piece->holders, node) > 0)) return false;
    }
  }
  return true;
}

bool Custodian::insist_on_blobs(const RunRecord& run) {
  RunFiles files = RunFiles::blobs_of(run);
  const Redundancy wanted = redundancy_of(run.definition(), room().copies);
  // A chapter with no copy is recomputed. The model is stored again by the nodes, which have it loaded.
  const auto lacking = [&](Piece& blob) { return locate(blob) && !count(blob).meets(wanted); };
  urgent_ = !locate(files.model) || lacking(files.model) || std::ranges::any_of(files.chapters, lacking);
  return !urgent_;
}

/// The nodes of one machine may share a disk.
bool Custodian::has_room_for(uint64_t bytes, const Redundancy& redundancy) const {
  std::map<std::string_view, uint64_t> machines;
  for (const auto& [name, member] : roster_.members()) {
    uint64_t& free_bytes = machines[member.status().machine()];
    if (!member.leaving) free_bytes = std::max(free_bytes, member.status().free_disk_bytes());
  }
  uint64_t room = 0;
  for (const auto& [machine, free_bytes] : machines) {
    const uint64_t usable = free_bytes - std::min(free_bytes, VaultSettings().reserve_bytes);
    room += redundancy.share_machines ? usable : std::min(usable, bytes);
  }
  return room >= bytes * redundancy.copies;
}

bool Custodian::previous_saves_are_in_the_way(const RunRecord& active) {
  const auto& runs = registry_.record().runs();
  const auto has_previous = [](const RunRecord& run) { return !run.previous_save().empty(); };
  if (!roster_.settled() || !roster_.roll_answered() || std::ranges::none_of(runs, has_previous))
    return false;
  const Redundancy redundancy = redundancy_of(active.definition(), room().copies);
  if (!room().meets(redundancy)) return false;
  // Nothing tells the size of a first save, so other runs make way for it in any case.
  if (active.saves().empty()) return true;
  Manifest last = Manifest::parse(view_of(*active.saves().rbegin()));
  return locate(last) && !has_room_for(last.bytes() * 3 / 2, redundancy);
}

std::string Custodian::irreplaceable_loss(const RunRecord& run) {
  if (!roster_.settled()) return "";
  RunFiles files = RunFiles::of(run);
  if (!locate(files.model)) {
    return "no machine that is here has the run's model, without which it cannot be restored or read: bring "
           "one back, or give `halo submit` the same model again";
  }
  if (!files.imported || locate(*files.imported)) return "";
  return "part of the imported state is on no machine that is here, so nothing can be recomputed from it: if "
         "the run has no saved step either, bring a machine back, or forget the run and submit it anew";
}

void Custodian::credit(Piece& piece) {
  credits_[key_of(piece.name, piece.seal)] = {std::exchange(piece.holders, {}),
                                              services_.loop.now() + credit_time};
}

void Custodian::credit(std::vector<Piece>& pieces) {
  for (Piece& piece : pieces) credit(piece);
}

void Custodian::pin(const SaveId& save) { pins_[save] = services_.loop.now() + pin_time; }

void Custodian::hold_for_replay(uint64_t run, std::optional<SaveId> save) {
  if (run != replayed_run_ || save != replayed_) tidied_version_.reset();
  replayed_run_ = run;
  replayed_ = save;
}

void Custodian::advance(Pace pace) {
  const Duration now = services_.loop.now();
  keep_house();
  if (pace == Pace::paused) {
    if (std::exchange(repair_, nullptr)) checked_version_ = 0;
    return;
  }
  if (repair_ && pace == Pace::hurried) repair_->hurry();
  const bool due = (urgent_ && failed_repairs_ == 0) || (now >= next_check_ && roster_.settled());
  if (repair_ || !due || !roster_.roll_answered()) return;

  const bool expired =
      std::erase_if(credits_, [&](const auto& entry) { return entry.second.until < now; }) > 0;
  const uint64_t version = roster_.copies_version() + registry_.record().version();
  const bool confirmed = std::exchange(confirming_, false);
  if (std::exchange(checked_version_, version) == version && !expired && !confirmed) return;
  std::optional<Shortfall> shortfall = find_shortfall();
  if (!shortfall) {
    failed_repairs_ = 0;
    next_check_ = now + check_period;
  } else if (confirmed) {
    repair(std::move(*shortfall));
  } else {
    confirming_ = true;
    roster_.call_roll();
  }
}

/// The model and the history are small, and the dearest to lose, so they go first and get one copy more.
/// After a failure another shortfall has its turn.
std::optional<Custodian::Shortfall> Custodian::find_shortfall() {
  const CopyCount most = room();
  std::vector<Shortfall> shortfalls;
  const auto& runs = registry_.record().runs();
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    RunFiles files = files_of(*run);
    std::vector<Piece*> blobs{&files.model};
    for (Piece& chapter : files.chapters) blobs.push_back(&chapter);
    for (const auto& [pieces, extra] : {std::pair(blobs, 1u), std::pair(files.pieces(), 0u)}) {
      Shortfall shortfall{{}, redundancy_of(run->definition(), most.copies)};
      Redundancy& wanted = shortfall.redundancy;
      wanted.copies = std::min(wanted.copies + extra, wanted.share_machines ? most.copies : most.machines);
      for (const Piece* piece : pieces) {
        if (!piece->holders.empty() && !count(*piece).meets(wanted)) shortfall.pieces.push_back(*piece);
      }
      if (shortfall.pieces.empty()) continue;
      if (files.previous && locate(*files.previous)) shortfall.previous = files.previous->pieces;
      shortfalls.push_back(std::move(shortfall));
    }
  }
  if (shortfalls.empty()) return std::nullopt;
  return std::move(shortfalls[failed_repairs_ % shortfalls.size()]);
}

void Custodian::repair(Shortfall shortfall) {
  services_.log("copying {} pieces that have fewer than {} copies", shortfall.pieces.size(),
                shortfall.redundancy.copies);
  const HoldersPtr places = holders();
  if (!shortfall.previous.empty())
    shortfall.redundancy.used_pairs = std::make_shared<HolderPairs>(pairs_in(shortfall.previous, *places));
  repair_ = services_.vault.repair(shortfall.pieces, places, shortfall.redundancy,
                                   [this, before = shortfall.pieces](RepairResult result) {
                                     credit_new_copies(before, result.pieces);
                                     checked_version_ = 0;
                                     if (!result.failure.empty()) {
                                       services_.log("cannot make all copies: {}", result.failure);
                                       ++failed_repairs_;
                                       next_check_ = services_.loop.now() + pause_after_failed_repair;
                                     }
                                     repair_.reset();
                                   });
}

/// Credit for the old ones too would keep a lost copy listed for as long as repairs from it kept failing.
void Custodian::credit_new_copies(const std::vector<Piece>& before, std::vector<Piece>& after) {
  for (size_t index = 0; index < after.size(); ++index) {
    std::erase_if(after[index].holders, [&](const std::string& name) {
      return std::ranges::count(before[index].holders, name) > 0;
    });
    if (!after[index].holders.empty()) credit(after[index]);
  }
}

/// Whatever was begun before the moment of an order, and is not in a record secured since, is of no use
/// to this coordinator or to any later one.
void Custodian::keep_house() {
  const Record& record = registry_.record();
  const Duration now = services_.loop.now();
  if (now < tidied_at_ + tick_period) return;
  const bool unpinned = std::erase_if(pins_, [&](const auto& pin) { return pin.second < now; }) > 0;
  const bool changed = std::exchange(tidied_version_, record.version()) != record.version();
  if (!changed && !unpinned && now < tidied_at_ + tidying_period) return;
  tidied_at_ = now;
  wire::Housekeeping housekeeping;
  *housekeeping.mutable_run_ids() = run_ids_of(record);
  for (const RunRecord& run : record.runs()) {
    if (record.epoch() == 0) break;
    const RunFiles files = RunFiles::of(run);
    SaveId moment{run.id(), every_step, record.epoch()};
    if (run.phase() == RUN_ACTIVE || run.id() == replayed_run_) {
      moment.epoch = record.epoch() - 1;
      if (!files.saves.empty() && files.saves.back().id.epoch == record.epoch())
        moment = files.saves.back().id;
      if (run.id() == replayed_run_ && replayed_ && replayed_->epoch == record.epoch()) moment = *replayed_;
    }
    wire::Housekeeping::Keep& keep = *housekeeping.add_keep();
    *keep.mutable_moment() = wire::encode(moment);
    for (const Manifest& save : files.saves) *keep.add_saves() = wire::encode(save.id);
    if (files.previous) *keep.add_saves() = wire::encode(files.previous->id);
    for (const auto& [save, until] : pins_) *keep.add_saves() = wire::encode(save);
    for (const std::optional<SaveId>& held : {held_, replayed_}) {
      if (held) *keep.add_saves() = wire::encode(*held);
    }
    for (const Piece& chapter : files.chapters) keep.add_blobs(chapter.name);
  }
  roster_.publish(std::move(housekeeping));
}

}  // namespace halo
