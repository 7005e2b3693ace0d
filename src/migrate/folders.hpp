// Reads and converts the folders that have no stamp: archives, runs' folders and nodes' data folders.
//
// No shard is rewritten. Each file is replaced in one step, a model's blob is synced before any metadata
// names it, and the stamp comes last. A folder in which any part of that has been done is read as before, and
// a second attempt does the rest. The caller holds the folder's lock. Writing throws std::system_error.
#pragma once

#include <filesystem>
#include <vector>

#include "base/scratch_folder.hpp"
#include "output/saved_run.hpp"

namespace halo::migrate {

/// What `open_archive` does, for an archive of any release. It changes nothing.
SavedRun open_released_archive(const std::filesystem::path& folder);

/// Temporary, converted copies of the metadata in some data folders.
class ConvertedMetadata {
 public:
  /// Throws BadInput if a file cannot be read, or is of a later release.
  explicit ConvertedMetadata(const std::vector<std::filesystem::path>& data_folders);

  /// One for each of those, with no checkpoint store.
  const std::vector<std::filesystem::path>& folders() const { return folders_; }

 private:
  ScratchFolder scratch_;
  std::vector<std::filesystem::path> folders_;
};

/// Whether a node has stored anything there.
bool is_data_folder(const std::filesystem::path& folder);

/// `run` is the archive's own, and has been described.
void migrate_archive(const std::filesystem::path& folder, SavedRun& run);

/// `run` is the folder's own, and has been described. It is null if the nodes never accepted it, and `model`
/// is then all that there is of it.
void migrate_run_folder(const std::filesystem::path& folder,
                        const std::vector<std::filesystem::path>& data_folders, SavedRun* run,
                        ByteView model);

/// Only the metadata changes. A run's model is described later, by a client, since a node may have no copy of
/// it.
void migrate_data_folder(const std::filesystem::path& folder);

/// For a node that starts. It may do without the stamp, as on a disk that is full and holds copies to serve.
void migrate_data_folder_if_needed(const std::filesystem::path& folder);

}  // namespace halo::migrate
