// An archive is a folder with one copy of one saved step, and all that is needed to go on from it.
//
//   archive.record   the run's definition, and the manifest; written after the checkpoint store
//   halo-format      the stamp
//   vault/           the model, the history, the step and what was recorded up to it, as on a node
//   unfinished       is locked while the archive is written. If a killed writer has left it, the next clears
//   up
#pragma once

#include <filesystem>

#include "output/archive_checker.hpp"
#include "platform/real/file_lock.hpp"

namespace halo {

bool is_archive(const std::filesystem::path& folder);
/// Whether an archive can have a file of this name, which is relative to its folder.
bool is_file_of_archive(const std::filesystem::path& name);
/// Throws Corrupt.
SavedRun open_archive(const std::filesystem::path& folder);
/// Null if its record or its model cannot be read.
std::unique_ptr<SavedRun> open_archive_if_readable(const std::filesystem::path& folder);

/// Where the writer of an archive looks first for earlier rows, and how it reads them.
struct EarlierArchives {
  std::filesystem::path likeliest;  ///< as in ArchiveChain
  ArchiveChecker checker;
};

/// Has the shards of one state copied as they are, checked and synced: by the nodes if they see the folder,
/// and otherwise by this process. A failure leaves no `archive.record`. Returns the archive's metadata.
/// Throws BadInput unless the folder is new, is empty, or has only an archive that was never finished.
RunMetadata write_archive(SavedRun& run, const Manifest& state, const std::filesystem::path& folder,
                          const EarlierArchives& earlier = {});

class ArchiveWriter {
 public:
  ArchiveWriter(std::filesystem::path folder, uint64_t run);
  /// Removes what has been written unless it has become an archive, so that the command can be repeated.
  ~ArchiveWriter();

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
  std::unique_ptr<FileLock> lock_;
};

}  // namespace halo
