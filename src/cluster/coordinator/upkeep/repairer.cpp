#include "cluster/coordinator/upkeep/repairer.hpp"

#include "cluster/coordinator/facts/spare_saves.hpp"

namespace halo {
namespace {

constexpr Duration check_period = 2s;
/// Room may appear while neither the record nor any copy changes.
constexpr Duration room_period = 60s;
constexpr Duration pause_after_failed_repair = 5s;

bool has_spares_to_settle(const Record& record, Custodian& custodian) {
  return std::ranges::any_of(record.runs(), [&](const RunRecord& run) {
    if (run.spare_saves().empty()) return false;
    RunRecord settled = run;
    return settle_spares(settled, custodian);
  });
}

}  // namespace

Repairer::Repairer(const Services& services, Registry& registry, Roster& roster, Custodian& custodian)
    : services_(services), registry_(registry), roster_(roster), custodian_(custodian) {}

bool Repairer::insist_on_blobs(const RunRecord& run) {
  RunFiles files = RunFiles::blobs_of(run);
  const Redundancy wanted = redundancy_of(run.definition(), custodian_.room().copies);
  // A chapter with no copy is recomputed. The model is stored again by the nodes, which have it loaded.
  const auto lacking = [&](Piece& blob) {
    return custodian_.locate(blob) && !custodian_.count(blob).meets(wanted);
  };
  urgent_ =
      !custodian_.locate(files.model) || lacking(files.model) || std::ranges::any_of(files.chapters, lacking);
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
  const auto has_import = [](const RunRecord& run) { return !run.imported().empty(); };
  if (is_paused && std::ranges::none_of(registry_.record().runs(), has_import)) return;
  if (!is_paused && registry_.idle() && std::exchange(lacks_room_, false)) drop_spare_saves();
  if (repair_ && pace == Pace::hurried) repair_->hurry();
  const bool due = (urgent_ && failed_repairs_ == 0) || (now >= next_check_ && roster_.settled());
  if (repair_ || !due || !roster_.roll_answered()) return;

  const uint64_t version = custodian_.version() + registry_.record().version() + now / room_period;
  const bool confirmed = std::exchange(confirming_, false);
  if (std::exchange(checked_version_, version) == version && !confirmed) return;
  if (!is_paused && has_spares_to_settle(registry_.record(), custodian_)) {
    checked_version_ = 0;
    if (registry_.idle()) {
      return registry_.change([&](Record& record) {
        for (RunRecord& run : *record.mutable_runs()) settle_spares(run, custodian_);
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
    roster_.call_roll();
  }
}

/// Whether some piece has come down to its last copy during a repair that is less urgent.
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
  for (const RunRecord& run : registry_.record().runs()) {
    if (run.previous_save().empty() || run.saves().empty()) continue;
    Manifest last = Manifest::parse(view_of(*run.saves().rbegin()));
    if (custodian_.locate(last)) runs.insert(run.id());
  }
  if (runs.empty()) return;
  if (runs.size() > 1 && registry_.active_run()) runs.erase(registry_.active_run()->id());
  services_.log("{} runs give up the save before their last, to make room for copies", runs.size());
  failures_.clear();
  registry_.change([&](Record& record) { drop_previous_saves(record, runs); });
}

std::string Repairer::failure_for(const Member& member) {
  if (failures_.empty()) return "";
  for (const RunRecord& run : registry_.record().runs()) {
    RunFiles files = files_and_spares_of(run, custodian_);
    for (const Piece* piece : files.pieces()) {
      const auto failure = failures_.find(Custodian::key_of(*piece));
      if (failure != failures_.end() && Custodian::may_have(member, *piece)) return failure->second;
    }
  }
  return "";
}

bool Repairer::moves_previous_save_of(const Member& leaver) {
  const auto awaits_try = [&](const Piece& piece) {
    return std::ranges::count(piece.holders, leaver.name()) > 0 &&
           !tried_[leaver.enrolment].contains(Custodian::key_of(piece));
  };
  return std::ranges::any_of(registry_.record().runs(), [&](const RunRecord& run) {
    return std::ranges::any_of(shortfall_of_previous(run).pieces, awaits_try);
  });
}

/// Only the copies on leavers are made again.
Repairer::Shortfall Repairer::shortfall_of_previous(const RunRecord& run) {
  Shortfall shortfall{.needed = {0}, .is_of_previous = true};
  const auto is_leaving = [](const auto& member) { return member.second.leaving; };
  if (run.previous_save().empty() || run.saves().empty() ||
      std::ranges::none_of(roster_.members(), is_leaving))
    return shortfall;
  const CopyCount most = custodian_.room();
  shortfall.redundancy = redundancy_of(run.definition(), most.copies);
  Manifest previous = Manifest::parse(view_of(run.previous_save()));
  if (!most.meets(shortfall.redundancy) || !custodian_.locate(previous)) return shortfall;
  for (const Piece& piece : previous.pieces) {
    const auto awaits_try = [&](const std::string& holder) {
      const Member& member = *roster_.find(holder);
      return member.leaving && !tried_[member.enrolment].contains(Custodian::key_of(piece));
    };
    if (!custodian_.count(piece).meets(shortfall.redundancy) &&
        std::ranges::any_of(piece.holders, awaits_try))
      shortfall.pieces.push_back(piece);
  }
  if (shortfall.pieces.empty()) return shortfall;
  Manifest last = Manifest::parse(view_of(*run.saves().rbegin()));
  if (custodian_.locate(last)) shortfall.other_save = std::move(last.pieces);
  return shortfall;
}

/// The files of an imported run that lie on disks which take no entries, and the most such copies of one.
/// Those count for nothing: the run may not begin on them, and would not come back with them.
std::pair<std::vector<Piece*>, unsigned> Repairer::without_entries(RunFiles& files) const {
  std::pair<std::vector<Piece*>, unsigned> found;
  if (!files.imported) return found;
  std::vector<Piece*> submitted{&files.model};
  for (Piece& piece : files.imported->pieces) submitted.push_back(&piece);
  for (Piece* piece : submitted) {
    const auto copies = static_cast<unsigned>(std::ranges::count_if(
        piece->holders, [&](const std::string& name) { return roster_.find(name)->entries.disk_fails(); }));
    if (copies != 0) found.first.push_back(piece);
    found.second = std::max(found.second, copies);
  }
  return found;
}

/// Those whose copies share a rack, although another has room for them and two saves. They get one copy more,
/// which goes there.
std::vector<Piece*> Repairer::in_one_rack(std::vector<Piece*> pieces, const RunFiles& files) const {
  std::map<std::string, uint64_t> room;  // of each rack's emptiest disk
  for (const auto& [name, member] : roster_.members()) {
    const Holder place = member.as_holder();
    if (!place.leaving && !place.last_resort && !place.rack.empty())
      room[place.rack] = std::max(room[place.rack], place.free_bytes);
  }
  uint64_t bytes = VaultSettings().reserve_bytes + (files.saves.empty() ? 0 : 2 * files.saves.back().bytes());
  if (room.empty()) return {};
  std::erase_if(pieces, [&](const Piece* piece) {
    std::set<std::string_view> its_racks;
    for (const std::string& name : piece->holders) its_racks.insert(roster_.find(name)->status().rack());
    const auto takes_it = [&](const auto& rack) {
      return !its_racks.contains(rack.first) && rack.second >= bytes + piece->bytes;
    };
    if (piece->holders.size() < 2 || its_racks.size() > 1 || its_racks.contains("") ||
        std::ranges::none_of(room, takes_it))
      return true;
    bytes += piece->bytes;
    return false;
  });
  return pieces;
}

/// Adds what the run's files lack. The model and the history are small, and the dearest to lose, so they go
/// first and get one copy more.
void Repairer::add_shortfalls(const RunRecord& run, RunFiles& files, std::vector<Shortfall>& shortfalls) {
  using enum Shortfall::Urgency;
  const CopyCount most = custodian_.room();
  const Redundancy usual = redundancy_of(run.definition(), most.copies);
  const uint32_t places = usual.share_machines ? most.copies : most.machines;
  const auto add = [&](const std::vector<Piece*>& pieces, uint32_t needed, uint32_t wanted,
                       Shortfall::Urgency urgency) {
    Shortfall shortfall{.redundancy = {std::min(wanted, places), usual.share_machines},
                        .needed = {std::min(needed, places), usual.share_machines},
                        .urgency = urgency};
    for (const Piece* piece : pieces) {
      if (!piece->holders.empty() && !custodian_.count(*piece).meets(shortfall.redundancy))
        shortfall.pieces.push_back(*piece);
    }
    if (shortfall.pieces.empty()) return;
    if (files.previous && custodian_.locate(*files.previous)) shortfall.other_save = files.previous->pieces;
    shortfalls.push_back(std::move(shortfall));
  };
  const auto last_copies = [](std::vector<Piece*> pieces) {
    std::erase_if(pieces, [](const Piece* piece) { return piece->holders.size() != 1; });
    return pieces;
  };
  std::vector<Piece*> blobs{&files.model}, imported;
  for (Piece& chapter : files.chapters) blobs.push_back(&chapter);
  if (files.imported) {
    for (Piece& piece : files.imported->pieces) imported.push_back(&piece);
  }
  const uint32_t copies = usual.copies, of_import = irreplaceable(usual, places).copies;
  add(last_copies(imported), copies, copies, last_irreplaceable_copy);
  add(last_copies(files.pieces()), copies, copies, last_copy);
  add(blobs, copies, copies + 1, ordinary);
  add(imported, of_import, of_import, ordinary);
  add(files.pieces(), copies, copies, ordinary);
  const auto [without_entry, uncounted] = without_entries(files);
  add(without_entry, copies, copies + uncounted, ordinary);
  for (Piece* blob : in_one_rack(blobs, files)) add({blob}, copies, blob->holders.size() + 1, ordinary);
  add(in_one_rack(imported, files), copies, of_import + 1, can_wait);
  add(in_one_rack(files.pieces(), files), copies, copies + 1, can_wait);
}

/// The most urgent first.
std::vector<Repairer::Shortfall> Repairer::find_shortfalls() {
  std::vector<Shortfall> shortfalls;
  Shortfall salvage{.urgency = Shortfall::Urgency::last_copy, .is_salvage = true};
  auto was_given = std::exchange(given_to_, {});
  const auto& runs = registry_.record().runs();
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    RunFiles files = files_and_spares_of(*run, custodian_);
    for (const Piece* piece : files.pieces()) {
      if (!was_given.empty()) given_to_.insert(was_given.extract(Custodian::key_of(*piece)));
      if (std::vector<std::string> sources = custodian_.salvage_sources(*piece); !sources.empty())
        salvage.pieces.emplace_back(*piece).holders = std::move(sources);
    }
    add_shortfalls(*run, files, shortfalls);
  }
  auto had_failed = std::exchange(failures_, {});
  for (const Shortfall& shortfall : shortfalls) {
    for (const Piece& piece : shortfall.pieces) {
      if (!custodian_.count(piece).meets(shortfall.needed))
        failures_.insert(had_failed.extract(Custodian::key_of(piece)));
    }
  }
  if (!salvage.pieces.empty()) return {std::move(salvage)};
  if (std::ranges::none_of(roster_.members(), [](const auto& member) { return member.second.leaving; }))
    tried_.clear();
  for (const RunRecord& run : runs) {
    if (Shortfall previous = shortfall_of_previous(run); !previous.pieces.empty())
      shortfalls.push_back(std::move(previous));
  }
  std::ranges::stable_sort(shortfalls, {}, &Shortfall::urgency);
  return shortfalls;
}

/// A node that was given one of the pieces, and no longer has it, may lose it again. Only a node on
/// shared storage can salvage from the folders there.
HoldersPtr Repairer::places_for(const Shortfall& shortfall) const {
  std::set<std::string> losers;
  for (const Piece& piece : shortfall.pieces) {
    const auto given = given_to_.find(Custodian::key_of(piece));
    if (given == given_to_.end()) continue;
    for (const std::string& name : given->second) {
      if (std::ranges::count(piece.holders, name) == 0) losers.insert(name);
    }
  }
  auto places = std::make_shared<Holders>(*custodian_.holders());
  const bool needs_shared =
      shortfall.is_salvage && std::ranges::count(*places, Medium::shared, &Holder::medium) != 0;
  for (Holder& place : *places)
    place.last_resort |= losers.contains(place.name) || (needs_shared && place.medium != Medium::shared);
  return places;
}

void Repairer::repair(Shortfall shortfall) {
  const HoldersPtr places = places_for(shortfall);
  const auto done = [this, shortfall](RepairResult result) {
    take(shortfall, std::move(result));
    repair_.reset();
  };
  repairing_since_ = services_.loop.now();
  next_look_at_urgency_ = repairing_since_ + check_period;
  urgency_ = shortfall.urgency;
  if (shortfall.is_salvage) {
    services_.log("salvaging {} pieces, of which no node has a sound copy", shortfall.pieces.size());
    repair_ = services_.vault.salvage(shortfall.pieces, places, done);
    return;
  }
  services_.log("copying {} pieces that have fewer than {} copies", shortfall.pieces.size(),
                shortfall.redundancy.copies);
  if (!shortfall.other_save.empty())
    shortfall.redundancy.used_pairs = std::make_shared<HolderPairs>(pairs_in(shortfall.other_save, *places));
  repair_ = services_.vault.repair(shortfall.pieces, places, shortfall.redundancy, done);
  if (urgency_ <= Shortfall::Urgency::last_copy) repair_->hurry();
}

/// Credit for the old copies too would keep a lost one listed for as long as repairs from it kept failing.
void Repairer::take(const Shortfall& shortfall, RepairResult result) {
  for (size_t index = 0; index < result.pieces.size(); ++index) {
    Piece& piece = result.pieces[index];
    std::erase_if(piece.holders, [&](const std::string& name) {
      return !shortfall.is_salvage && std::ranges::count(shortfall.pieces[index].holders, name) > 0;
    });
    if (piece.holders.empty() && shortfall.is_salvage) custodian_.note_failed_salvage(piece);
    if (piece.holders.empty()) continue;
    given_to_[Custodian::key_of(piece)].insert(piece.holders.begin(), piece.holders.end());
    custodian_.credit(piece, repairing_since_);
  }
  for (Piece piece : shortfall.pieces) {
    const std::string key = Custodian::key_of(piece);
    failures_.erase(key);
    custodian_.locate(piece);
    for (const std::string& holder : piece.holders) {
      const Member& member = *roster_.find(holder);
      if (shortfall.is_of_previous && member.leaving) tried_[member.enrolment].insert(key);
    }
    if (result.failure.empty() || custodian_.count(piece).meets(shortfall.needed)) continue;
    if (!shortfall.is_salvage) failures_[key] = result.failure;
    if (custodian_.lacks_room_for_copy(piece, shortfall.needed)) make_room();
  }
  checked_version_ = 0;
  if (result.failure.empty()) return;
  services_.log("cannot make all copies: {}", result.failure);
  if (shortfall.is_salvage) return;
  ++failed_repairs_;
  next_check_ = services_.loop.now() + pause_after_failed_repair;
}

}  // namespace halo
