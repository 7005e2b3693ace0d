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
  const Duration now = services_.loop.now();
  if (pace == Pace::paused) {
    if (std::exchange(repair_, nullptr)) checked_version_ = 0;
    return;
  }
  if (registry_.idle() && std::exchange(lacks_room_, false)) drop_spare_saves();
  if (repair_ && pace == Pace::hurried) repair_->hurry();
  const bool due = (urgent_ && failed_repairs_ == 0) || (now >= next_check_ && roster_.settled());
  if (repair_ || !due || !roster_.roll_answered()) return;

  const uint64_t version = custodian_.version() + registry_.record().version() + now / room_period;
  const bool confirmed = std::exchange(confirming_, false);
  if (std::exchange(checked_version_, version) == version && !confirmed) return;
  if (has_spares_to_settle(registry_.record(), custodian_)) {
    checked_version_ = 0;
    if (registry_.idle()) {
      return registry_.change([&](Record& record) {
        for (RunRecord& run : *record.mutable_runs()) settle_spares(run, custodian_);
      });
    }
  }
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

/// A run that can begin anew has only the copies on leavers made again, and an imported one has all.
Repairer::Shortfall Repairer::shortfall_of_previous(const RunRecord& run) {
  Shortfall shortfall{.needed = {0}, .is_of_previous = true};
  const auto is_leaving = [](const auto& member) { return member.second.leaving; };
  const bool is_imported = !run.imported().empty();
  if (run.previous_save().empty() || run.saves().empty() ||
      (!is_imported && std::ranges::none_of(roster_.members(), is_leaving)))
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
        ((is_imported && !custodian_.lacks_room_for_copy(piece, shortfall.redundancy)) ||
         std::ranges::any_of(piece.holders, awaits_try)))
      shortfall.pieces.push_back(piece);
  }
  if (shortfall.pieces.empty()) return shortfall;
  Manifest last = Manifest::parse(view_of(*run.saves().rbegin()));
  if (custodian_.locate(last)) shortfall.other_save = std::move(last.pieces);
  return shortfall;
}

/// The pieces of an import that lie on disks which take no entries, and the most such copies of one. Those
/// count for nothing: the run may not begin on them, and would not come back with them.
std::pair<std::vector<Piece*>, unsigned> Repairer::without_entries(RunFiles& files) const {
  std::pair<std::vector<Piece*>, unsigned> found;
  if (!files.imported) return found;
  for (Piece& piece : files.imported->pieces) {
    const auto copies = static_cast<unsigned>(std::ranges::count_if(
        piece.holders, [&](const std::string& name) { return roster_.find(name)->entries.disk_fails(); }));
    if (copies != 0) found.first.push_back(&piece);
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

/// The pieces of an import whose two machines would take the last two saves with them, and so the run. They
/// get a third copy, if that leaves room for saves.
std::vector<Piece*> Repairer::on_fatal_pairs(RunFiles& files) {
  if (!files.imported || files.saves.empty() || custodian_.room().machines < machines_for_other_pairs)
    return {};
  const auto machines_of = [this](const Piece& piece) {
    std::set<std::string_view> machines;
    for (const std::string& name : piece.holders) machines.insert(roster_.find(name)->status().machine());
    return machines;
  };
  const bool has_previous = files.previous && custodian_.locate(*files.previous);
  std::vector<Piece*> pieces;
  uint64_t bytes = 2 * files.saves.back().bytes();
  for (Piece& piece : files.imported->pieces) {
    const auto pair = machines_of(piece);
    const auto is_on_pair = [&](const Piece& other) { return machines_of(other) == pair; };
    if (pair.size() != 2 || std::ranges::none_of(files.saves.back().pieces, is_on_pair) ||
        (has_previous && std::ranges::none_of(files.previous->pieces, is_on_pair)))
      continue;
    pieces.push_back(&piece);
    bytes += piece.bytes;
  }
  if (pieces.empty() || !custodian_.has_room_for(bytes, {})) return {};
  return pieces;
}

/// The model and the history are small, and the dearest to lose, so they go first and get one copy more.
/// After a failure another shortfall has its turn. Pieces that have no sound copy go before all others.
std::optional<Repairer::Shortfall> Repairer::find_shortfall() {
  const CopyCount most = custodian_.room();
  std::vector<Shortfall> shortfalls, can_wait;
  Shortfall salvage{.is_salvage = true};
  auto was_given = std::exchange(given_to_, {});
  auto had_failed = std::exchange(failures_, {});
  const auto& runs = registry_.record().runs();
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    RunFiles files = files_and_spares_of(*run, custodian_);
    for (const Piece* piece : files.pieces()) {
      if (!was_given.empty()) given_to_.insert(was_given.extract(Custodian::key_of(*piece)));
      if (std::vector<std::string> sources = custodian_.salvage_sources(*piece); !sources.empty())
        salvage.pieces.emplace_back(*piece).holders = std::move(sources);
    }
    std::vector<Piece*> blobs{&files.model};
    for (Piece& chapter : files.chapters) blobs.push_back(&chapter);
    const std::vector<Piece*> exposed_blobs = in_one_rack(blobs, files),
                              exposed = in_one_rack(files.pieces(), files);
    unsigned most_holders = 2;
    for (const Piece* blob : exposed_blobs)
      most_holders = std::max<unsigned>(most_holders, blob->holders.size());
    const std::vector<Piece*> fatal = on_fatal_pairs(files);
    std::vector<Piece*> imported;
    if (files.imported) {
      for (Piece& piece : files.imported->pieces) imported.push_back(&piece);
    }
    for (const auto& [pieces, extra] :
         {std::pair(blobs, 1u), std::pair(imported, 0u), std::pair(files.pieces(), 0u),
          without_entries(files), std::pair(exposed_blobs, most_holders - 1), std::pair(exposed, 1u),
          std::pair(fatal, 1u)}) {
      Shortfall shortfall{{}, redundancy_of(run->definition(), most.copies)};
      Redundancy& wanted = shortfall.redundancy;
      const uint32_t places = wanted.share_machines ? most.copies : most.machines;
      shortfall.needed = {std::min(wanted.copies, places), wanted.share_machines};
      wanted.copies = std::min(wanted.copies + extra, places);
      for (const Piece* piece : pieces) {
        const CopyCount count = custodian_.count(*piece);
        if (piece->holders.empty() || count.meets(wanted)) continue;
        shortfall.pieces.push_back(*piece);
        if (!count.meets(shortfall.needed)) failures_.insert(had_failed.extract(Custodian::key_of(*piece)));
      }
      if (shortfall.pieces.empty()) continue;
      if (pieces == imported) {
        if (!files.saves.empty()) shortfall.other_save = files.saves.back().pieces;
      } else {
        if (files.previous && custodian_.locate(*files.previous))
          shortfall.other_save = files.previous->pieces;
        if (files.imported) shortfall.imported = files.imported->pieces;
      }
      (extra != 0 && (pieces == exposed || pieces == fatal) ? can_wait : shortfalls)
          .push_back(std::move(shortfall));
    }
  }
  if (!salvage.pieces.empty()) return salvage;
  if (std::ranges::none_of(roster_.members(), [](const auto& member) { return member.second.leaving; }))
    tried_.clear();
  for (const RunRecord& run : runs) {
    if (Shortfall previous = shortfall_of_previous(run); !previous.pieces.empty())
      shortfalls.push_back(std::move(previous));
  }
  std::ranges::move(can_wait, std::back_inserter(shortfalls));
  if (shortfalls.empty()) return std::nullopt;
  return std::move(shortfalls[failed_repairs_ % shortfalls.size()]);
}

/// A node that was given one of the pieces, and no longer has it, may lose it again.
HoldersPtr Repairer::places_for(const std::vector<Piece>& pieces) const {
  std::set<std::string> losers;
  for (const Piece& piece : pieces) {
    const auto given = given_to_.find(Custodian::key_of(piece));
    if (given == given_to_.end()) continue;
    for (const std::string& name : given->second) {
      if (std::ranges::count(piece.holders, name) == 0) losers.insert(name);
    }
  }
  auto places = std::make_shared<Holders>(*custodian_.holders());
  for (Holder& place : *places) place.last_resort |= losers.contains(place.name);
  return places;
}

void Repairer::repair(Shortfall shortfall) {
  const HoldersPtr places = places_for(shortfall.pieces);
  const auto done = [this, shortfall](RepairResult result) {
    take(shortfall, std::move(result));
    repair_.reset();
  };
  repairing_since_ = services_.loop.now();
  if (shortfall.is_salvage) {
    services_.log("putting {} pieces together, of which every copy is damaged", shortfall.pieces.size());
    repair_ = services_.vault.salvage(shortfall.pieces, places, done);
    return;
  }
  services_.log("copying {} pieces that have fewer than {} copies", shortfall.pieces.size(),
                shortfall.redundancy.copies);
  if (!shortfall.other_save.empty() || !shortfall.imported.empty()) {
    shortfall.redundancy.used_pairs = std::make_shared<HolderPairs>(pairs_in(shortfall.other_save, *places));
    shortfall.redundancy.import_pairs = std::make_shared<HolderPairs>(pairs_in(shortfall.imported, *places));
  }
  repair_ = services_.vault.repair(shortfall.pieces, places, shortfall.redundancy, done);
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
