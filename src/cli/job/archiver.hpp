// Keeps the archives of a job's cluster up to date, on a thread of its own, while the runs go on.
//
// It archives every kept step, oldest first, and the newest save at once and then periodically. A job has no
// operator, so it also recovers a cluster that has stopped answering.
#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "cli/connection.hpp"
#include "cli/job/allocation.hpp"
#include "cli/job/archive_series.hpp"
#include "cli/job/job_folder.hpp"

namespace halo::cli {

struct ArchiveTimes {
  /// From one periodic archive to the next. Without it, they take a tenth of the time at most.
  std::optional<uint64_t> period_s;
  /// How long an archive that must succeed is tried. Without it, for as long as its steps took to compute.
  std::optional<uint64_t> patience_s;

  void add_to(CLI::App& command);
};

class Archiver {
 public:
  struct Plan {
    JobFolder job;
    std::vector<Address> nodes;
    /// For the job's own run, while `owner` holds it. Any other run goes to run-N in the job's folder.
    std::filesystem::path results;
    const FolderLock* owner;        ///< null for a job with no run of its own
    std::optional<uint64_t> start;  ///< as in ArchiveSeries
    ArchiveTimes times;
  };

  explicit Archiver(Plan plan);

  /// Whether no archive has succeeded yet, and attempts have failed for so long that the run should stop.
  bool is_hopeless() const;
  Duration longest_archive() const;

  /// The step from which the next job would go on with this run.
  std::optional<uint64_t> archived_step(const RunStatus& run) { return series_of(run).latest_step(); }
  /// The cluster has admitted this as the job's own run.
  void expect_run(uint64_t run) { own_run_ = run; }
  /// Whether the cluster has lost that run, or has long lacked its model, any state to start from, or
  /// something recorded that no archive has.
  bool is_stranded() const { return own_run_ != 0 && stranded_run_ == own_run_; }
  /// Archives no more of the run, which another is to replace. Returns the archive to go on from, if any.
  std::optional<std::filesystem::path> give_up(const RunStatus& run);

  /// Stops whichever run is active, and archives all that is left, the last step first. Returns the runs as
  /// they have ended. It calls `after_failure` before it tries again, and throws when its patience is used
  /// up.
  ClusterStatus finish(const std::function<void()>& after_failure);

 private:
  void work(const std::stop_token& stop);
  std::optional<ClusterStatus> status_or_recovery(const std::stop_token& stop);
  void keep_up_with(const RunStatus& run, const std::stop_token& stop);
  void note_if_stranded(uint64_t run, const ClusterStatus& status);
  void note_lost_recording(uint64_t run, const ClusterStatus& status);
  bool is_given_up(const RunStatus& run) const;
  bool conclude(const RunStatus& run);
  void archive(uint64_t run, ArchiveSeries& series, std::optional<uint64_t> step);
  ArchiveSeries& series_of(const RunStatus& run);
  void tell_failure(const std::string& text);

  const Plan plan_;
  const ClusterOptions cluster_;
  std::atomic<uint64_t> own_run_ = 0, stranded_run_ = 0;

  // Only the thread uses these.
  bool has_answered_ = false;
  std::optional<Clock::time_point> lacks_state_since_;
  std::optional<std::pair<uint64_t, Clock::time_point>> lacks_recording_since_;  ///< with the run

  mutable std::mutex mutex_;
  std::map<std::filesystem::path, ArchiveSeries> series_;  ///< by folder
  std::map<uint64_t, Clock::time_point> next_periodic_;
  std::set<uint64_t> given_up_;
  std::optional<Clock::time_point> hurry_from_, failing_since_;
  Clock::time_point last_success_ = Clock::now();
  bool has_succeeded_ = false;
  Duration longest_archive_{};
  std::string told_failure_;

  std::jthread thread_;
};

/// Calls `check` several times a second for as long as the loop runs. It ends a wait by throwing.
void keep_checking(Loop& loop, std::function<void()> check);

}  // namespace halo::cli
