// Keeps a node drained whose disk has not taken the mark of node/drain_mark.hpp, or has lost it again.
//
// Before a drain returns, the record lists the folder's id with the node's name as *retired*, for good. A
// node that joins with both is asked to leave. The name counts since machines that were made from one image
// have one id, and draining one of them must not drain the others.
//
// While the folder lacks the mark, the record also has an *open* drain. That holds under any name, or by the
// name alone where there is no id to go by.
//
// The list (drain_list.hpp) is also in an entry, which outlives the record, and the keepers are given the
// drained folders and the open drains' addresses with every anchor, so that those get no seat before they
// have reached the coordinator.
#pragma once

#include <random>

#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/coordinator/facts/roster.hpp"

namespace halo {

/// Whether a leaving member would leave again after a restart, even with an older disk.
bool stays_drained(const Record& record, const Member& member);

/// Call it after every change, before members are given anything. Only while the record has all that
/// the members know, since a stale one may list a drain that has ended.
void renew_drains(const Record& record, Roster& roster);
/// Begins a change of the record if its list is out of date, and the registry is idle.
void list_unmarked_drains(Registry& registry, const Roster& roster, std::mt19937_64& random);

}  // namespace halo
