// An archive is a folder with one copy of one saved step, and all that is needed to go on from it.
//
//   archive.record   the run's definition, and the manifest; written after the checkpoint store
//   halo-format      the stamp
//   vault/           the model, the history and the step, as on a node
#pragma once

#include <filesystem>

#include "output/saved_run.hpp"

namespace halo {

bool is_archive(const std::filesystem::path& folder);
/// Throws Corrupt.
SavedRun open_archive(const std::filesystem::path& folder);

/// Copies one state of a run, checks its digest on the way, and syncs it.
/// Throws BadInput unless the folder is new or empty.
void write_archive(SavedRun& run, const Manifest& state, const std::filesystem::path& folder);

class ArchiveWriter {
 public:
  ArchiveWriter(std::filesystem::path folder, uint64_t run);

  Shard add_blob(const Bytes& content);
  /// Takes chunks until `next_chunk` gives no bytes.
  Manifest add_state(const World& world, uint64_t step, const std::function<Bytes()>& next_chunk);
  /// Syncs all, and only then makes the folder an archive.
  void finish(const RunMetadata& run);

 private:
  std::filesystem::path folder_;
  uint64_t run_;
};

}  // namespace halo
