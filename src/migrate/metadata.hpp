// Converts the metadata, the metadata files and the keeper's files of any release to today's schema.
//
// Equal inputs give equal bytes, so nodes that are migrated one by one agree. A run that was active is
// stopped. See journal/record-schema.md.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "cluster/metadata.pb.h"

namespace halo::migrate {

/// A run's changes by migrations are counted on this. The first is that which converted metadata has, and its
/// metadata files lack. Real timelines are odd.
inline constexpr uint64_t conversion_timeline = 2;

/// Is applied to every copy of every run, also if that is converted already, so it must be deterministic and
/// idempotent. A release's run still has the fields that today's messages do not know.
using AmendRun = std::function<void(RunMetadata&)>;
inline void leave_run(RunMetadata& /*run*/) {}

/// From what `encode_metadata` of a release or of today gave, as in a committed value or an archive, to what
/// it gives today. Throws Corrupt.
std::string convert_metadata(const std::string& value, const AmendRun& amend = leave_run);

/// What a stopped node's data folder holds of the metadata.
struct NodeMetadata {
  std::map<std::string, Bytes> files;  ///< keeper/state, keeper/witnesses and entries/*, by those paths
  std::set<uint64_t> stored_runs;      ///< of which the checkpoint store has any file that a release made
};

/// Throws BadInput if a file cannot be read.
NodeMetadata read_node_metadata(const std::filesystem::path& data_folder);

struct FileChange {
  std::string path;
  std::optional<Bytes> content;  ///< nothing: the file is removed
};

/// A node needs a release's manifests as blobs. A reader, which writes nothing, has them attached to the
/// runs.
enum class Manifests : uint8_t { stored, attached };

/// In the order in which to make them: after any part of them, a second conversion gives the rest.
/// A damaged file is left to the node, which knows how to do without it.
std::vector<FileChange> convert_node_metadata(const NodeMetadata& node, const AmendRun& amend = leave_run,
                                              Manifests manifests = Manifests::stored);

/// Reads the folder of a node that is not running, and makes those changes durably.
/// Throws BadInput if a file cannot be read, and std::system_error if one cannot be written.
void convert_node_metadata(const std::filesystem::path& data_folder, const AmendRun& amend = leave_run);

}  // namespace halo::migrate
