// The table of the nodes' states. Every node has it in the metadata file of the forgotten runs. A change is
// committed in the metadata, which keeps only the latest rows.
//
// A row is of a data folder (node/folder_id.hpp), whatever its node's name or address. States only rise, so
// tables are merged row by row, and neither stale metadata nor an old disk undoes a drain. A node returns to
// service only with another folder id.
#pragma once

#include <string_view>
#include <vector>

#include "cluster/nodes.pb.h"

namespace halo {

/// The oldest rows make way. Their folders then stay retired only by their file `drained`.
inline constexpr int most_node_rows = 4096;
inline constexpr int node_rows_in_metadata = 128;

constexpr uint64_t new_folder_id(uint64_t random_bits) { return random_bits | uint64_t{1} << 63; }
/// By which the table knows a folder: its id, or a hash of its node's name if the id is 0.
uint64_t folder_key(uint64_t folder_id, std::string_view name);
/// A row with this key holds only under that name. Such rows come from `halo migrate`, and from blank
/// folders.
uint64_t folder_key_under(uint64_t folder_id, std::string_view name);

NodeTable::State state_of(const NodeTable& table, uint64_t key);
/// A blank folder (node/folder_id.hpp) draws an id once its disk works. So its row, whose key is
/// folder_key_under(0, name), holds for any folder under that name until a later row has the name.
NodeTable::State state_left_by_blank_folder(const NodeTable& table, std::string_view name);
/// Every key whose state is not ACTIVE.
std::vector<uint64_t> leaving_keys(const NodeTable& table);

/// Counts as a change on `timeline` of the metadata.
void raise_state(NodeTable& table, uint64_t timeline, uint64_t key, std::string_view name,
                 NodeTable::State state);
void merge(NodeTable& table, const NodeTable& other);
void keep_latest_rows(NodeTable& table, int count);

}  // namespace halo
