#include "keeper/protocol/voter_choice.hpp"

#include <algorithm>
#include <utility>

namespace halo::keeping {
namespace {

/// Counts only the machines that are known.
size_t machine_count(const VoterIds& voter_ids) {
  std::set<std::string> machines;
  for (const VoterId& voter_id : voter_ids) machines.insert(voter_id.machine());
  machines.erase("");
  return machines.size();
}

bool includes(const VoterIds& voter_ids, const VoterId& voter_id) {
  return std::ranges::count(voter_ids, voter_id.address(), &VoterId::address) > 0;
}

/// The first of `candidates` up to the limit: one from each machine, unless there is only one machine.
VoterIds spread_over_machines(const VoterIds& candidates) {
  const bool may_share = machine_count(candidates) < 2;
  VoterIds chosen;
  for (const VoterId& voter_id : candidates) {
    const bool shares =
        !voter_id.machine().empty() && std::ranges::count(chosen, voter_id.machine(), &VoterId::machine) > 0;
    if (std::cmp_less(chosen.size(), max_voters) && (may_share || !shares)) *chosen.Add() = voter_id;
  }
  return chosen;
}

}  // namespace

VoterIds next_voters(const RegisterState& register_state, const PeerTracker& peers) {
  const std::vector<VoterId> fit = peers.fit(register_state.version().ballot());
  VoterIds present;
  VoterIds alive;
  VoterIds candidates;
  for (const VoterId& earlier : register_state.voters()) {
    const auto found = std::ranges::find(fit, earlier.address(), &VoterId::address);
    const VoterId& voter_id = found == fit.end() ? earlier : *found;
    *present.Add() = voter_id;
    if (found == fit.end() &&
        (peers.down(voter_id.address()) || peers.status(voter_id.address()).disk_failed()))
      continue;
    *alive.Add() = voter_id;
    if (!peers.leaving(voter_id.address())) *candidates.Add() = voter_id;
  }
  for (const VoterId& voter_id : fit) {
    if (!peers.leaving(voter_id.address()) && !includes(candidates, voter_id)) *candidates.Add() = voter_id;
  }
  const auto are_enough = [&](const VoterIds& voter_ids) {
    return voter_ids.size() >= std::min(2, present.size()) &&
           machine_count(voter_ids) >= std::min<size_t>(2, machine_count(present));
  };

  // A live voter can wait, so it stays while those who would remain are too few, or one of them is in
  // doubt.
  const VoterIds chosen = spread_over_machines(candidates);
  const bool keeps_all =
      std::ranges::all_of(alive, [&](const VoterId& voter_id) { return includes(chosen, voter_id); });
  const bool are_sound = chosen.size() >= 2 && std::ranges::all_of(chosen, [&](const VoterId& voter_id) {
                           return std::ranges::count(fit, voter_id) > 0 && peers.prompt(voter_id.address());
                         });
  if (are_enough(chosen) && (keeps_all || are_sound)) return chosen;
  return are_enough(alive) ? alive : register_state.voters();
}

}  // namespace halo::keeping
