// A job from the start of its nodes to the last archive. It tells the job's policy (job/policy.hpp) what
// happens, and has the tasks done that the policy asks for. Its own thread waits for none of them but a
// submission, and heeds the signals and the time limit even then.
//
// The job's events tell of each saved step, and each row of the ledger, once, even after a fallback.
#pragma once

#include <list>

#include "batch/archiver.hpp"
#include "batch/interruption.hpp"
#include "batch/job_cluster.hpp"
#include "batch/task_threads.hpp"
#include "job/policy.hpp"

namespace halo::batch {

/// See job::Policy::Settings.
struct ArchiveTimes {
  std::optional<uint64_t> period_s, patience_s;
};

/// Leaves a submission because the job is to end.
struct Cut : std::runtime_error {
  explicit Cut(Interruption cause) : std::runtime_error("the job is ending"), cause(cause) {}
  Interruption cause;
};

/// The job's output may go to a disk that is full, or to a terminal that has gone. That must not end it.
void tell(const std::function<void()>& report);

class BatchJob {
 public:
  BatchJob(const Archiver::Plan& archives, const ArchiveTimes& times, Allocation& allocation,
           const JobClusterOptions& machines, std::optional<uint64_t> timeout_s, EventPrinter& printer);
  ~BatchJob();

  /// `without_past` is the user's option, which holds for fallbacks too. It may throw Cut.
  void submit(Submission submission, bool without_past);
  /// Returns once all is archived, and says what has ended the job if its run has not. The nodes' data goes
  /// only if this returns.
  Interruption run_to_end();

  /// After that: the job's run as it has ended, and the archive that the next job goes on from.
  RunStatus ended_run();
  std::optional<std::filesystem::path> latest() {
    return archiver_->archive_of(job::own_series, policy_.latest_step());
  }

 private:
  /// What the job's folder tells clients.
  struct Notices {
    bool is_ending = false;
    job::Coverage settled;
    std::atomic<bool> is_being_written = false;
  };

  Duration now() const { return Clock::now() - began_; }
  void advance();
  void heed_surroundings();
  Interruption reason_to_end();
  void collect_outcomes();
  void begin(const job::Task& task);
  void tell_failure(const job::Task& task, const std::string& text);
  void inform_clients();
  RunStatus start(Submission submission, bool forgets_replaced = false);
  void fall_back(const job::Task& task);
  void forget(uint64_t run);
  bool has_untold_steps() const;
  void watch_for_a_moment();
  void tell_saved(SavedStep saved);
  void note(const std::string& text);

  const Clock::time_point began_ = Clock::now();
  Allocation& allocation_;
  const std::shared_ptr<const FolderLock> owner_;
  EventPrinter& printer_;
  const ClusterOptions place_;
  JobCluster cluster_;
  job::Policy policy_;
  const std::shared_ptr<Archiver> archiver_;
  TaskThreads file_threads_, other_threads_;
  std::list<std::shared_ptr<Attempt>> attempts_;
  std::optional<job::Task> fallback_;
  Duration next_measurement_{};

  Submission first_submission_;
  bool without_past_ = false;
  RunStatus run_;  ///< its number is 0 in a job that has none
  std::optional<ClusterConnection> watch_;
  uint64_t watched_run_ = 0;
  bool has_watch_ended_ = false;
  Interruption cut_ = Interruption::none;
  Interruption tasks_signal_ = Interruption::none;  ///< the last of which one has told

  // What has been told.
  std::optional<uint64_t> told_step_;
  const Descriptor told_note_;
  std::string told_failure_, told_trouble_;
  bool has_advised_ = false;
  const std::shared_ptr<Notices> notices_ = std::make_shared<Notices>();
};

}  // namespace halo::batch
