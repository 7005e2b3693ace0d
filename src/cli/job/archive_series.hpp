// The archives of one run in one folder: step-N, and a link `latest` to the one from which a job goes on.
//
// An archive appears whole, and is never replaced. `latest` moves only forwards, and passes no kept step that
// lacks an archive, since the next job would not make that step again.
//
// An archive with a file `periodic` in it is deleted once its job has made a later one, which holds all of
// its history. So the archive from which another job goes on loses that file. Two threads may use a series.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "cli/local/folder_lock.hpp"

namespace halo::cli {

/// Nothing if the folder has no `latest`. Throws BadInput if that is no link, or leads nowhere.
std::optional<std::filesystem::path> latest_archive_in(const std::filesystem::path& folder);

/// Tidies up after a job that was killed: its superseded archives go, and the others stay for good.
void settle_periodic_archives(const std::filesystem::path& folder, const std::filesystem::path& drafts);

/// `wanted`, with a number after it if that is taken.
std::filesystem::path unused_name(const std::filesystem::path& wanted);

class ArchiveSeries {
 public:
  struct Place {
    std::filesystem::path folder;
    std::filesystem::path drafts;  ///< a folder of its own on the same file system
    std::string job;               ///< goes into a name that is otherwise taken
    /// Of a folder that other jobs may take. Once the lock is lost, whatever would change the folder throws.
    const FolderLock* owner = nullptr;
  };

  /// `start` is the step of the folder's `latest`, if the run goes on from there.
  ArchiveSeries(Place place, std::optional<uint64_t> start);

  /// Must be told of every kept step before a later step is added.
  void expect(const std::vector<uint64_t>& kept_steps);
  /// Those of them that have no archive, and are not being written, by rising step.
  std::vector<uint64_t> due_steps() const;
  /// Whether the step has no archive, and is not being written.
  bool lacks(uint64_t step) const;

  /// Has `write` make an archive in a new folder, and gives that its name. Returns the name, or nothing if
  /// the step was not lacking. After a failure nothing of it is left.
  std::optional<std::filesystem::path> add(uint64_t step,
                                           const std::function<void(const std::filesystem::path&)>& write);
  /// Moves `latest` as far as it may go.
  void advance();
  std::optional<uint64_t> latest_step() const;
  std::optional<std::filesystem::path> latest() const;
  /// If `latest` has reached this step, deletes the periodic archives before it, keeps that one for good, and
  /// returns true.
  bool conclude_at(uint64_t step);
  /// The archive of `latest`, if there is one. It then stays for good, since a run that goes on from it
  /// lacks its history.
  std::optional<std::filesystem::path> keep_latest();

 private:
  bool lacks_unlocked(uint64_t step) const;
  std::optional<std::filesystem::path> latest_unlocked() const;
  void delete_superseded();
  void require_ownership() const;

  const std::filesystem::path folder_, drafts_;
  const std::string job_;
  const FolderLock* const owner_;
  mutable std::mutex mutex_;
  std::optional<uint64_t> latest_;
  std::map<uint64_t, std::filesystem::path> archives_;  ///< those that this job has made
  std::set<uint64_t> kept_, being_written_;
};

}  // namespace halo::cli
