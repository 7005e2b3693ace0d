// One file for each shard of a saved step, which the nodes write if they see its folder.
#pragma once

#include <deque>

#include "output/output_file.hpp"
#include "output/saved_run.hpp"

namespace halo {

/// The files are drafts until `publish`, and are removed if that is never called.
class ShardFiles {
 public:
  /// Returns once every draft is synced, and the shards have given the step's digest. `paths` has one for
  /// each shard, and all are in one folder. Throws Corrupt if the step cannot be read, and otherwise
  /// std::runtime_error.
  ShardFiles(SavedRun& run, const Manifest& state, std::vector<std::filesystem::path> paths,
             const Conversion& conversion = {});

  const std::filesystem::path& draft(size_t shard) const { return drafts_[shard]->temporary(); }

  /// Gives the drafts their names, durably.
  void publish();

 private:
  std::string new_draft(size_t shard);

  std::vector<std::filesystem::path> paths_;
  std::deque<std::optional<PendingPath>> drafts_;
};

}  // namespace halo
