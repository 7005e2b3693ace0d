// The archives of one chain of batch jobs. Each job submits a run of its own, so the rows of the jobs before
// it are only in their archives.
#pragma once

#include <filesystem>
#include <map>

#include "output/saved_run.hpp"

namespace halo {

/// The fingerprint of RunIdentity::of_chain, as a line of text. It is the same for all jobs of one chain.
std::string identity_of(const RunDefinition& run);

/// `latest` of the folder whose job has this cluster file, wherever that folder has been moved.
std::filesystem::path latest_beside_job(const std::filesystem::path& cluster_file);

/// Notes which plug-ins have computed the steps up to the first of `run`, which goes on from an archive of
/// `earlier`. Its `model_hash` must be set.
void note_upgrades_of_chain(const RunDefinition& earlier, RunDefinition& run);

/// The first step that two chains have computed with different plug-ins, or UINT64_MAX. From there on their
/// rows may differ, since a release can give other results from the same sources.
uint64_t first_step_by_other_plugins(const RunDefinition& one, const RunDefinition& other);

/// The archives that may have rows of one run, up to that step. They are found through its definition, so
/// every writer of an archive finds them, and are opened only as they are needed.
class ArchiveChain {
 public:
  /// `likeliest` is tried first, unless it is empty. `run` must outlive this.
  ArchiveChain(SavedRun& run, const std::filesystem::path& likeliest);

  /// Calls `visit` with each that can be opened, until it returns true. Returns whether it has.
  bool any_of(const std::function<bool(SavedRun&)>& visit);

 private:
  void add_neighbours();
  bool belongs(SavedRun& archive) const;

  SavedRun& run_;
  std::vector<std::filesystem::path> paths_;
  bool has_neighbours_ = false;
  std::map<std::filesystem::path, std::unique_ptr<SavedRun>> opened_;  ///< null for one that is of no use
};

}  // namespace halo
