// Finds a run's saved steps from what a user names: a run's folder, an archive, or a cluster file.
#pragma once

#include <memory>
#include <string>

#include "access/cluster_connection.hpp"
#include "migrate/released_run.hpp"
#include "output/saved_run.hpp"

namespace halo {

struct SourceOptions {
  ClusterOptions place;  ///< `place.cluster` is the path
  uint64_t run = 0;
  bool despite_doubt = false;  ///< 0 is the cluster's last run even if others may be the latest
  migrate::Clues clues;
  bool with_copies = false;  ///< as in Client::catalogue
};

class OpenedRun {
 public:
  /// What an earlier release has stored is converted in memory. Throws BadInput.
  /// `with_history` has a cluster recompute any part of the history that it has lost, and waits for that.
  explicit OpenedRun(const SourceOptions& options, bool with_history = false);

  const std::shared_ptr<SavedRun>& saved() const { return saved_; }
  bool on_cluster() const { return saved_->is_on_cluster(); }
  /// How many there should be of each shard.
  uint32_t copies() const;
  /// Warns of the damaged copies that reading has met.
  void report_faults() const;

 private:
  size_t nodes_ = 1;  ///< of a run in a folder, with those whose data is gone
  std::shared_ptr<SavedRun> saved_;
};

}  // namespace halo
