#include "keeper/protocol/voter_choice.hpp"

#include <algorithm>
#include <utility>

namespace halo::keeping {
namespace {

/// The leader chooses after each message that it hears, so nothing is copied until it has chosen.
using Choice = std::vector<const VoterId*>;

/// Counts only the machines that are known, and no more than two.
size_t machine_count(const Choice& choice) {
  const std::string* first = nullptr;
  for (const VoterId* voter_id : choice) {
    if (voter_id->machine().empty()) continue;
    if (first != nullptr && *first != voter_id->machine()) return 2;
    first = &voter_id->machine();
  }
  return first != nullptr ? 1 : 0;
}

bool includes(const Choice& choice, const VoterId* voter_id) {
  return std::ranges::find(choice, voter_id->address(), &VoterId::address) != choice.end();
}

/// The first of `candidates` from each machine, unless there is only one machine.
Choice spread_over_machines(const Choice& candidates) {
  const bool may_share = machine_count(candidates) < 2;
  Choice chosen;
  chosen.reserve(candidates.size());
  for (const VoterId* voter_id : candidates) {
    const bool shares = !voter_id->machine().empty() &&
                        std::ranges::count(chosen, voter_id->machine(), &VoterId::machine) > 0;
    if (may_share || !shares) chosen.push_back(voter_id);
  }
  return chosen;
}

/// Leaves as many as there are seats. Each rack gets a seat before any gets a second, and so on. Among equals
/// the earlier stays. A node that names no rack has one of its own.
Choice spread_over_racks(Choice choice) {
  const auto earlier_in_rack = [&](Choice::iterator node) {
    const std::string& rack = (*node)->rack();
    return rack.empty() ? 0 : std::ranges::count(choice.begin(), node, rack, &VoterId::rack);
  };
  while (choice.size() > max_voters) {
    auto surplus = choice.begin();
    for (auto node = choice.begin(); node != choice.end(); ++node) {
      if (earlier_in_rack(node) >= earlier_in_rack(surplus)) surplus = node;
    }
    choice.erase(surplus);
  }
  return choice;
}

/// None if `choice` is the present voters.
std::optional<VoterIds> change_to(const Choice& choice, const VoterIds& voters) {
  if (std::ranges::equal(choice, voters, [](const VoterId* a, const VoterId& b) { return *a == b; }))
    return std::nullopt;
  VoterIds next;
  for (const VoterId* voter_id : choice) *next.Add() = *voter_id;
  return next;
}

}  // namespace

std::optional<VoterIds> next_voters(const RegisterState& register_state, const PeerTracker& peers) {
  const std::vector<VoterId> fit = peers.fit(register_state.version().ballot());
  Choice present, alive, candidates;
  for (Choice* choice : {&present, &alive, &candidates}) choice->reserve(max_voters + fit.size());
  for (const VoterId& earlier : register_state.voters()) {
    const auto found = std::ranges::find(fit, earlier.address(), &VoterId::address);
    const VoterId& voter_id = found == fit.end() ? earlier : *found;
    present.push_back(&voter_id);
    if (found == fit.end() &&
        (peers.down(voter_id.address()) || peers.status(voter_id.address()).disk_failed()))
      continue;
    alive.push_back(&voter_id);
    if (!peers.leaving(voter_id.address())) candidates.push_back(&voter_id);
  }
  for (const VoterId& voter_id : fit) {
    if (!includes(candidates, &voter_id) && !peers.leaving(voter_id.address()))
      candidates.push_back(&voter_id);
  }
  const auto are_enough = [&](const Choice& choice) {
    return choice.size() >= std::min<size_t>(2, present.size()) &&
           machine_count(choice) >= machine_count(present);
  };

  // A live voter can wait, so it stays while those who would remain are too few, or one of them is in
  // doubt.
  const Choice chosen = spread_over_racks(spread_over_machines(candidates));
  const auto is_chosen = [&](const VoterId* voter_id) { return includes(chosen, voter_id); };
  const auto is_sound = [&](const VoterId* voter_id) {
    return std::ranges::count(fit, *voter_id) > 0 && peers.prompt(voter_id->address());
  };
  if (are_enough(chosen) && (std::ranges::all_of(alive, is_chosen) ||
                             (chosen.size() >= 2 && std::ranges::all_of(chosen, is_sound))))
    return change_to(chosen, register_state.voters());
  return are_enough(alive) ? change_to(alive, register_state.voters()) : std::nullopt;
}

}  // namespace halo::keeping
