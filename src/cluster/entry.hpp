// An *entry* is one run's part of a secured record: its definition, phase, manifests and history.
//
// Every node keeps the entries of all runs on its disk, and one more that lists the forgotten runs and the
// states of the nodes (node_table.hpp). They are the second defence: a record that is lost or stale is
// repaired from them (record_merge.hpp).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cluster/record.hpp"

namespace halo {

/// Inside a node's data folder.
inline constexpr std::string_view entries_folder = "entries";

/// Stands in for a run id in the entry that lists the forgotten runs and the states of the nodes.
constexpr uint64_t forgotten_list = 0;

std::string entry_path(uint64_t run);
/// Added to that path, once or more often, while the file there must not be overwritten.
inline constexpr std::string_view beside_suffix = ".beside";
/// Nothing if no entry has such a path.
std::optional<uint64_t> run_of_entry_path(std::string_view path);

/// The last saved step plus one, or 0 if there is none.
uint64_t progress_of(const RunRecord& run);

Entry entry_of_run(const Record& record, const RunRecord& run, uint64_t lineage);
Entry entry_of_forgotten(const Record& record, uint64_t lineage);
/// Heads travel in heartbeats, so that of the list gets only the table's version vector.
void put_nodes(Entry& list, const NodeTable& nodes);
/// Throws Corrupt.
RunRecord run_in(const Entry& entry);

/// Whether an entry with `head` has all that one with `other` has. Both are of the same run.
bool covers(const EntryHead& head, const EntryHead& other);

/// As a file. Decoding throws Corrupt.
Bytes encode_entry(const Entry& entry);
Entry decode_entry(ByteView bytes);

}  // namespace halo
