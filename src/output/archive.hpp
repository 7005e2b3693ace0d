// An archive is a folder with one copy of one saved step, and all that is needed to go on from it.
//
//   archive.record   the run's definition, and the manifest; written after the checkpoint store
//   halo-format      the stamp
//   vault/           the model, the history, the step and what was recorded up to it, as on a node
#pragma once

#include <filesystem>

#include "output/saved_run.hpp"

namespace halo {

bool is_archive(const std::filesystem::path& folder);
/// Throws Corrupt.
SavedRun open_archive(const std::filesystem::path& folder);

/// Has the shards of one state copied as they are, checked and synced: by the nodes if they see the folder,
/// and otherwise by this process. A failure leaves no `archive.record`.
/// Throws BadInput unless the folder is new or empty. `earlier` is as in archive_recording.
void write_archive(SavedRun& run, const Manifest& state, const std::filesystem::path& folder,
                   SavedRun* earlier = nullptr);

class ArchiveWriter {
 public:
  ArchiveWriter(std::filesystem::path folder, uint64_t run);

  const std::filesystem::path& folder() const { return folder_; }
  Shard add_shard(const std::string& name, const std::vector<StoredEntry>& entries);
  Shard add_blob(const Bytes& content);
  /// The shards keep their names, or take those of `copy`.
  void add_state(SavedRun& run, const Manifest& state) { add_state(run, state, state); }
  void add_state(SavedRun& run, const Manifest& state, const Manifest& copy);
  /// Syncs all, and only then makes the folder an archive.
  void finish(const RunMetadata& run);

 private:
  std::filesystem::path folder_;
  uint64_t run_;
};

}  // namespace halo
