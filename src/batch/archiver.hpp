// Does the tasks of a job's policy (job/policy.hpp) on the real cluster and the real folders. It decides
// nothing.
#pragma once

#include <atomic>

#include "access/cluster_connection.hpp"
#include "batch/archive_series.hpp"
#include "batch/job_folder.hpp"
#include "job/task.hpp"

namespace halo::batch {

/// One try at a task, which the job's main thread shares with the one that does it.
struct Attempt {
  explicit Attempt(job::Task task) : task(std::move(task)) {}

  /// Throws if it has been given up.
  void go_on() const;

  const job::Task task;
  bool is_overdue = false;  ///< for the main thread only
  std::atomic<bool> is_given_up = false, has_progressed = false, is_being_measured = false;
  std::atomic<uint64_t> draft_bytes = 0;
  job::Outcome outcome;
  std::atomic<bool> has_outcome = false;
};

/// Any number of threads may use it.
class Archiver {
 public:
  struct Plan {
    JobFolder job;
    /// For the job's own series. Any other goes to run-N in the job's folder.
    std::filesystem::path results;
    std::shared_ptr<const FolderLock> owner;  ///< of `results`; null for a job with no run of its own
    std::optional<uint64_t> start;            ///< the step of `latest` there, if the run goes on from that
  };

  Archiver(Plan plan, std::vector<Address> nodes);

  /// Any task but a fallback. It may block for any time.
  job::Outcome perform(Attempt& attempt);
  /// Notes progress if the draft of a write has grown. The nodes write it, so only its files can tell.
  void measure(Attempt& attempt) const;

  /// As the cluster last told it.
  std::optional<RunStatus> status_of_run(uint64_t run) const;
  /// Also of a run that the cluster has since lost.
  RunDefinition definition_of(uint64_t run) const;
  std::optional<std::filesystem::path> archive_of(uint64_t series, std::optional<uint64_t> step);

 private:
  job::ClusterView look(const Attempt& attempt);
  void recover();
  void stop(const Attempt& attempt);
  void write(Attempt& attempt, job::Outcome& outcome);
  void write_spare(Attempt& attempt, SavedRun& run, const Manifest& state);
  job::RunView view_of_run(const RunStatus& run) const;
  bool fits_only_in_place_of(const job::Task& write, SavedRun& run, const Manifest& state);
  std::vector<uint64_t> check(Attempt& attempt);
  ArchiveChecker checker_for(Attempt& attempt);
  ArchiveSeries& series_of(uint64_t id);
  std::filesystem::path drafts_of(const job::Task& task) const;

  const Plan plan_;
  const std::vector<Address> nodes_;
  const ClusterOptions cluster_;
  const std::vector<JobFolder> spares_;
  SoundFiles sound_files_;

  mutable std::mutex mutex_;  ///< is never held during I/O
  std::map<uint64_t, ArchiveSeries> series_;
  std::optional<ClusterStatus> status_;
  std::map<uint64_t, RunDefinition> definitions_;
  std::string silence_;  ///< why the last look failed
  std::set<std::filesystem::path> announced_;
};

/// Calls `check` several times a second for as long as the loop runs. It ends a wait by throwing.
void keep_checking(Loop& loop, std::function<void()> check);

/// The steps of a run that a job archives as kept ones.
std::vector<uint64_t> kept_steps_of(const RunStatus& run);

}  // namespace halo::batch
