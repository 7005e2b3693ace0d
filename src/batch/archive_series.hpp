// The archives of one run in one folder: step-N, and a link `latest` to the one from which a job goes on.
//
// An archive appears whole, and is never replaced. One with a file `periodic` in it may be deleted once its
// job has made a later one, which holds all of its history. job/series.hpp decides what is to be done.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "host/folder_lock.hpp"
#include "output/archive_checker.hpp"

namespace halo::batch {

std::string archive_name(uint64_t step);
std::optional<uint64_t> step_in_name(const std::filesystem::path& archive);

/// Nothing if the folder has no `latest`. Throws BadInput if that is no link, or leads nowhere.
std::optional<std::filesystem::path> latest_archive_in(const std::filesystem::path& folder);

/// A user may have put an export there, or a branch.
bool has_only_own_files(const std::filesystem::path& archive);

/// Whether `folder` has a sound archive of this step of that run, or of another run of its chain.
bool has_sound_archive(const std::filesystem::path& folder, const RunDefinition& run, uint64_t step,
                       const ArchiveChecker& checker);

/// Tidies up after a job that was killed: the archives that a sound `latest` supersedes go, and the others
/// stay for good.
void settle_periodic_archives(const std::filesystem::path& folder, const std::filesystem::path& drafts);

/// `wanted`, with a number after it if that is taken.
std::filesystem::path unused_name(const std::filesystem::path& wanted);

/// Any number of threads may use it. The calls that return a bool give false, and do nothing, if the archive
/// of `step` is gone or has been found damaged.
class ArchiveSeries {
 public:
  /// `job` goes into a name that is otherwise taken. `owner` is for a folder that other jobs may take: once
  /// that lock is lost, whatever would change the folder throws. `start` is the step of the folder's
  /// `latest`.
  ArchiveSeries(std::filesystem::path folder, std::string job, const FolderLock* owner = nullptr,
                std::optional<uint64_t> start = {});

  std::optional<std::filesystem::path> path_of(uint64_t step) const;
  /// Empty if there is none.
  std::filesystem::path newest() const;

  /// Gives a finished archive its name. All drafts must be on the folder's file system.
  void publish(uint64_t step, const std::filesystem::path& draft, bool is_periodic);
  /// For one that an earlier job has published.
  void adopt(uint64_t step, const std::filesystem::path& archive);
  /// Reads the archive back. If it is not sound, gives nothing, and the step can be published anew.
  std::optional<std::filesystem::path> check(uint64_t step, const ArchiveChecker& checker);
  /// Leaves a `latest` that somebody else has pointed at a later step. `at_last_moment` may throw.
  bool link(std::optional<uint64_t> step, const std::filesystem::path& draft,
            const std::function<void()>& at_last_moment);
  bool keep(uint64_t step);
  /// Deletes those of `older` that are still marked as periodic, in favour of `step`.
  bool remove(const std::vector<uint64_t>& older, uint64_t step, const ArchiveChecker& checker,
              const std::filesystem::path& drafts);
  /// The archive of `step`, if it is periodic and has no files of a user's.
  std::optional<std::filesystem::path> expendable(uint64_t step) const;
  /// Deletes such an archive though no later one is there yet.
  void make_way(uint64_t step, const std::filesystem::path& drafts);

 private:
  void forget(uint64_t step, const std::filesystem::path& archive);
  void require_ownership() const;

  const std::filesystem::path folder_;
  const std::string job_;
  const FolderLock* const owner_;
  mutable std::mutex mutex_;                            ///< is never held during I/O
  std::map<uint64_t, std::filesystem::path> archives_;  ///< the start, and those that this job has made
  std::set<std::filesystem::path> own_names_;           ///< also of those that were damaged
};

}  // namespace halo::batch
