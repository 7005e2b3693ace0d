// The list of the drained nodes, whose folders may not say so. See coordinator/upkeep/unmarked_drains.hpp.
//
// What is retired stays so. An unmarked drain has a random id, and is first open and then ended, for ever. So
// the lists of any two branches of the record can be merged, and neither a stale record nor an old entry
// undoes a drain or its end.
#pragma once

#include <string>
#include <vector>

#include "cluster/record.pb.h"

namespace halo {

/// Whether `list` has every drain of `other`, and has ended those that have ended there.
bool covers(const DrainList& list, const DrainList& other);
void merge(DrainList& list, const DrainList& other);

/// A folder's id is retired under one name. The list has a hash of the two.
void retire(DrainList& list, uint64_t folder_id, std::string_view name);
bool is_retired(const DrainList& list, uint64_t folder_id, std::string_view name);

/// The drain's id is made from `random_bits`.
void open_drain(DrainList& list, UnmarkedDrain drain, uint64_t random_bits);
void end_drain(DrainList& list, uint64_t id);

/// Where the nodes of the open drains were last seen.
std::vector<std::string> drained_addresses(const DrainList& list);
/// A node is drained if `drained_folders` has one of its `folder_keys`. An id of 0 has none.
std::vector<uint64_t> drained_folders(const DrainList& list);
std::vector<uint64_t> folder_keys(uint64_t folder_id, std::string_view name);

}  // namespace halo
