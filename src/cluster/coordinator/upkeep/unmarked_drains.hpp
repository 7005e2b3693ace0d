// Keeps a node drained whose disk has not taken the mark of node/drain_mark.hpp.
//
// The record lists such a node before its drain returns, and it is asked to leave whenever it joins. It is
// taken off the list once it has the mark after all, or comes back wiped.
//
// The list (drain_list.hpp) is also in an entry, which outlives the record, and the keepers are given its
// addresses with every anchor, so that such a node gets no seat before it has reached the coordinator.
#pragma once

#include <random>

#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/coordinator/facts/roster.hpp"

namespace halo {

/// Whether a leaving member would leave again after a restart.
bool stays_drained(const Record& record, const Member& member);

/// Call it after every change, before members are given anything. Only while the record has all that
/// the members know, since a stale one may list a drain that has ended.
void renew_drains(const Record& record, Roster& roster);
/// Begins a change of the record if its list is out of date, and the registry is idle.
void list_unmarked_drains(Registry& registry, const Roster& roster, std::mt19937_64& random);

}  // namespace halo
