// An *metadata file* is one run's part of persisted metadata: its definition, phase, saves and history.
//
// Every node keeps the metadata files of all runs on its disk, and one more that lists the forgotten runs and
// the states of the nodes (node_table.hpp). They are the second defence: metadata that is lost or stale is
// repaired from them (metadata_merge.hpp).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cluster/metadata.hpp"

namespace halo {

/// Inside a node's data folder.
inline constexpr std::string_view metadata_files_folder = "entries";

/// Stands in for a run id in the metadata file that lists the forgotten runs and the states of the nodes.
constexpr uint64_t forgotten_list = 0;

std::string metadata_file_path(uint64_t run);
/// Added to that path, once or more often, while the file there must not be overwritten.
inline constexpr std::string_view beside_suffix = ".beside";
/// Nothing if no metadata file has such a path.
std::optional<uint64_t> run_of_metadata_file_path(std::string_view path);

/// The last saved step plus one, or 0 if there is none.
uint64_t progress_of(const RunMetadata& run);

MetadataFile metadata_file_of_run(const Metadata& metadata, const RunMetadata& run, uint64_t cluster_id);
MetadataFile metadata_file_of_forgotten(const Metadata& metadata, uint64_t cluster_id);
/// Heads travel in heartbeats, so that of the list gets only the table's version vector.
void put_nodes(MetadataFile& list, const NodeTable& nodes);
/// Throws Corrupt.
RunMetadata run_in(const MetadataFile& metadata_file);

/// Whether a metadata file with `head` has all that one with `other` has. Both are of the same run.
bool covers(const MetadataFileHead& head, const MetadataFileHead& other);

/// As a file. Decoding throws Corrupt.
Bytes encode_metadata_file(const MetadataFile& metadata_file);
MetadataFile decode_metadata_file(ByteView bytes);

}  // namespace halo
