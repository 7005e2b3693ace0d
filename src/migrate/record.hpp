// Converts the record, the entries and the keeper's files of any release to today's schema.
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
#include "cluster/record.pb.h"

namespace halo::migrate {

/// Is applied to every copy of every run, also if that is converted already, so it must be deterministic and
/// idempotent. A release's run still has the fields that today's messages do not know.
using AmendRun = std::function<void(RunRecord&)>;
inline void leave_run(RunRecord& /*run*/) {}

/// From what `encode_record` of a release or of today gave, as in an anchor or an archive, to what it gives
/// today. Throws Corrupt.
std::string convert_record(const std::string& value, const AmendRun& amend = leave_run);

/// What a stopped node's data folder holds of the record.
struct NodeRecords {
  std::map<std::string, Bytes> files;  ///< keeper/state, keeper/witnesses and entries/*, by those paths
  std::set<uint64_t> stored_runs;      ///< of which the vault has any file
};

/// Throws BadInput if a file cannot be read.
NodeRecords read_node_records(const std::filesystem::path& data_folder);

struct FileChange {
  std::string path;
  std::optional<Bytes> content;  ///< nothing: the file is removed
};

/// In the order in which to make them: after any part of them, a second conversion gives the rest.
/// A damaged file is left to the node, which knows how to do without it.
std::vector<FileChange> convert_node_records(const NodeRecords& node, const AmendRun& amend = leave_run);

/// Reads the folder of a node that is not running, and makes those changes durably.
/// Throws BadInput if a file cannot be read, and std::system_error if one cannot be written.
void convert_node_records(const std::filesystem::path& data_folder, const AmendRun& amend = leave_run);

}  // namespace halo::migrate
