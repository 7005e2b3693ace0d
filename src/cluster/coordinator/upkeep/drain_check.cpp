#include "cluster/coordinator/upkeep/drain_check.hpp"

#include "cluster/coordinator/facts/spare_saves.hpp"

namespace halo {
namespace {

constexpr Duration pause_after_fault = 2s;

}  // namespace

DrainCheck::DrainCheck(const Services& services, const Registry& registry, const Roster& roster,
                       Custodian& custodian)
    : services_(services), registry_(registry), roster_(roster), custodian_(custodian) {}

void DrainCheck::advance(const std::function<bool(const Member&)>& is_ready) {
  const Duration now = services_.loop.now();
  if (now < next_look_) return;
  next_look_ = now + tick_period;
  std::set<uint64_t> present;
  for (const auto& [name, member] : roster_.members()) {
    if (!member.leaving) continue;
    present.insert(member.enrolment);
    if (!is_ready(member)) continue;
    const auto [entry, is_new] = leavers_.try_emplace(member.enrolment);
    Leaver& leaver = entry->second;
    if (is_new) {
      for (const RunRecord& run : registry_.record().runs()) {
        RunFiles files = files_and_spares_of(run, custodian_);
        for (const Piece* piece : files.pieces()) {
          if (Custodian::may_have(member, *piece)) leaver.read_on[Custodian::key_of(*piece)] = {};
        }
      }
    }
    if (!leaver.reading && now >= leaver.not_before) read(leaver);
  }
  std::erase_if(leavers_, [&](const auto& entry) { return !present.contains(entry.first); });
}

bool DrainCheck::passed(const Member& member) {
  const auto found = leavers_.find(member.enrolment);
  return found != leavers_.end() && unproven(found->second).empty();
}

std::vector<Piece> DrainCheck::unproven(const Leaver& leaver) {
  const CopyCount room = custodian_.room();
  std::vector<Piece> pieces;
  for (const RunRecord& run : registry_.record().runs()) {
    RunFiles files = files_and_spares_of(run, custodian_);
    for (Piece* piece : files.pieces()) {
      const auto known = leaver.read_on.find(Custodian::key_of(*piece));
      // Custodian::can_spare judges a piece that has no copy.
      if (known == leaver.read_on.end() || piece->holders.empty()) continue;
      const auto has_read = [&](const std::string& holder) { return known->second.contains(holder); };
      Piece proven;
      std::ranges::copy_if(piece->holders, std::back_inserter(proven.holders), has_read);
      if (custodian_.count(proven).meets(Custodian::needed_for(*piece, run, room))) continue;
      std::erase_if(piece->holders, [&](const std::string& holder) {
        return has_read(holder) || roster_.find(holder)->leaving;
      });
      pieces.push_back(std::move(*piece));
    }
  }
  return pieces;
}

/// A holder that fails to read its copy stops listing it, and the repairer then has another made.
void DrainCheck::read(Leaver& leaver) {
  const std::vector<Piece> pieces = unproven(leaver);
  if (pieces.empty()) return;
  const auto done = [this, &leaver, pieces](const CheckResult& result) {
    std::set<std::pair<std::string, std::string>> failed;
    for (const CopyFault& fault : result.faults) {
      if (fault.kind == CopyFault::Kind::damaged) services_.log("{}", fault.text());
      failed.emplace(fault.piece, fault.holder);
    }
    for (const Piece& piece : pieces) {
      for (const std::string& holder : piece.holders) {
        if (!failed.contains({piece.name, holder})) leaver.read_on[Custodian::key_of(piece)].insert(holder);
      }
    }
    if (!failed.empty()) leaver.not_before = services_.loop.now() + pause_after_fault;
    leaver.reading.reset();
  };
  leaver.reading = services_.vault.verify(pieces, nullptr, custodian_.holders(), done);
}

}  // namespace halo
