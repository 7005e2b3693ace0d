#include "keeper/protocol/witness_choice.hpp"

#include <algorithm>
#include <utility>

namespace halo::keeping {
namespace {

/// Counts only the machines that are known.
size_t machine_count(const Seats& seats) {
  std::set<std::string> machines;
  for (const Seat& seat : seats) machines.insert(seat.machine());
  machines.erase("");
  return machines.size();
}

bool includes(const Seats& seats, const Seat& seat) {
  return std::ranges::count(seats, seat.address(), &Seat::address) > 0;
}

/// The first of `candidates` up to the limit: one from each machine, unless there is only one machine.
Seats spread_over_machines(const Seats& candidates) {
  const bool may_share = machine_count(candidates) < 2;
  Seats chosen;
  for (const Seat& seat : candidates) {
    const bool shares =
        !seat.machine().empty() && std::ranges::count(chosen, seat.machine(), &Seat::machine) > 0;
    if (std::cmp_less(chosen.size(), max_witnesses) && (may_share || !shares)) *chosen.Add() = seat;
  }
  return chosen;
}

}  // namespace

Seats next_witnesses(const Record& record, const Peers& peers) {
  const std::vector<Seat> fit = peers.fit(record.version().ballot());
  Seats present;
  Seats alive;
  Seats candidates;
  for (const Seat& earlier : record.witnesses()) {
    const auto found = std::ranges::find(fit, earlier.address(), &Seat::address);
    const Seat& seat = found == fit.end() ? earlier : *found;
    *present.Add() = seat;
    if (found == fit.end() && (peers.down(seat.address()) || peers.status(seat.address()).disk_failed()))
      continue;
    *alive.Add() = seat;
    if (!peers.leaving(seat.address())) *candidates.Add() = seat;
  }
  for (const Seat& seat : fit) {
    if (!peers.leaving(seat.address()) && !includes(candidates, seat)) *candidates.Add() = seat;
  }
  const auto are_enough = [&](const Seats& seats) {
    return seats.size() >= std::min(2, present.size()) &&
           machine_count(seats) >= std::min<size_t>(2, machine_count(present));
  };

  // A live witness can wait, so it stays while those who would remain are too few, or one of them is in
  // doubt.
  const Seats chosen = spread_over_machines(candidates);
  const bool keeps_all = std::ranges::all_of(alive, [&](const Seat& seat) { return includes(chosen, seat); });
  const bool are_sound = chosen.size() >= 2 && std::ranges::all_of(chosen, [&](const Seat& seat) {
                           return std::ranges::count(fit, seat) > 0 && peers.prompt(seat.address());
                         });
  if (are_enough(chosen) && (keeps_all || are_sound)) return chosen;
  return are_enough(alive) ? alive : record.witnesses();
}

}  // namespace halo::keeping
