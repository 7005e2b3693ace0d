// All decisions of a batch job, with no I/O and no clock of its own.
//
// In each round, `decide` compares the cluster's runs with their archives, and asks for the tasks that would
// close the gap. A job that ends does the same, and also stops whichever run is active.
//
// The job *falls back* when the nodes cannot give what its own run has saved. It then does what the next job
// would: it submits the rest of the run from `latest`, and the earlier run is *replaced*. It does the same
// for a client's run that cannot go on, and for its own if the nodes' disks are full of archived steps.
//
// The nodes' data may go only when a status from after the last change shows every run at rest, and each last
// and kept step is in an archive that has been checked since. Steps of a replaced run are given up only if
// every machine is there, so that none can still hold them. See journal/job-policy.md.
#pragma once

#include "job/attempts.hpp"
#include "job/series.hpp"

namespace halo::job {

/// For machines that only restart. A cluster waits as long before it recomputes a saved step.
constexpr Duration time_for_machines_to_return = std::chrono::seconds(30);

class Policy {
 public:
  struct Settings {
    std::optional<uint64_t> start;  ///< as in Series
    /// From one periodic archive to the next. Without it, they take a tenth of the time at most.
    std::optional<Duration> period;
    /// How long an archive that must succeed is tried. Without it, for as long as its steps took to compute.
    std::optional<Duration> patience;
    size_t machines = 0;  ///< on which the job has started a task
  };

  struct Verdict {
    std::string failure;  ///< why the nodes' data must stay; otherwise empty
    Coverage coverage;
    std::set<std::string> machines;  ///< that were there at the end
  };

  /// Times are counted from here.
  explicit Policy(const Settings& settings);

  /// The cluster has admitted the job's first run.
  void note_submitted(uint64_t run);
  /// These four come from the watch of the job's own run.
  void note_saved(uint64_t step);
  void note_rollback(uint64_t step);
  void replace_own_run(const std::string& why);
  void note_change() { fresh_from_ = attempts_.next_number(); }
  /// The job is to end before its run has. `why` is empty for a signal or the time limit.
  void cut_short(const std::string& why = "");
  /// The job's task on that machine has had a signal which asks it to end. Slurm's first notice of a
  /// preemption is such a signal to every task, and none to the job's own process.
  void note_signal(const std::string& machine, Duration now) { signalled_at_[machine] = now; }
  /// From now on the job's own runs are archived as any other is.
  void note_lost_folder(const std::string& why);

  /// The caller begins these tasks, and reports on each.
  std::vector<Task> decide(Duration now);
  void note_progress(const Task& task, Duration now) { attempts_.note_progress(task.number, now); }
  void note_outcome(const Task& task, const Outcome& outcome, Duration now);
  /// False once the task has been given up. It must then change nothing more, unless it is a write:
  /// that may only have been slow, and its archive still counts.
  bool awaits(const Task& task) const { return attempts_.is_running(task.number); }

  bool is_ending() const { return ending_.has_value(); }
  /// Whether the signals to its tasks have cut the job short.
  bool has_notice() const { return has_notice_; }
  /// Why the job was cut short, if something went wrong.
  const std::string& trouble() const { return trouble_; }
  /// Whether the job's own run has been given up, and no other submitted since.
  bool has_lost_run() const { return replaced_.contains(own_run_); }
  /// Why that was.
  const std::string& setback() const { return setback_; }
  /// With its reading back.
  Duration longest_archive() const { return longest_write_ + longest_check_; }
  /// An archive may be under way when the last one is due, and the last save comes between them. Then the
  /// kept steps are read again.
  Duration time_to_end() const { return 3 * longest_archive() + reading_of_kept_; }
  std::optional<uint64_t> latest_step() const;
  size_t present_machines() const { return view_.machines.size(); }
  /// Of the runs that are at rest, and have all their archives.
  const Coverage& settled() const { return settled_; }
  /// Present once the job is over.
  const std::optional<Verdict>& verdict() const { return verdict_; }

 private:
  struct Ending {
    Duration since{}, patience{};
    uint64_t first_task = 0;
  };

  struct ClientsRun {
    bool was_active = false;  ///< when it was last seen
    bool is_lost = false;     ///< the nodes can neither give its last step nor compute it again
    std::optional<Duration> lacks_state_since;
    int fallbacks = 0;       ///< that have been tried
    uint64_t successor = 0;  ///< the run that goes on from its archive
  };

  uint64_t series_of(uint64_t run, bool is_of_chain) const;
  const RunView* view_of(uint64_t run) const;
  const RunView* own_view() const { return view_of(own_run_); }
  bool is_source(const RunView& run) const;
  bool is_view_fresh() const { return view_number_ >= fresh_from_; }
  bool may_fall_back() const { return own_run_ != 0 && !is_cut_ && !was_halted_; }

  void learn_steps(const ClusterView& view);
  void take_view(const Task& look, const ClusterView& view, Duration asked);
  void take_archive(const Task& write, uint64_t step, Duration began);
  void take_upkeep(const Task& task, const Outcome& outcome, Duration began);

  // These are in fallbacks.cpp.
  void judge_own_run();
  void judge_clients_runs();
  void note_unreadable(uint64_t run);
  void want_fallback(uint64_t series);
  void want_own_fallback();
  void take_fallback(const Task& task, const Outcome& outcome);
  void settle_succeeded_runs();

  void judge_signals();
  void judge_failures();
  void judge_kept_steps();
  void update_ending();
  void want_view();
  void want_stops();
  bool tend(uint64_t id, Series& series);
  bool want_writes(uint64_t id, Series& series, bool may_begin, bool is_checking);
  bool want_removal(uint64_t id, const Series& series);
  void want_spares(const Series& series, const std::vector<Task>& writes);
  void give_up_if_exhausted(Duration patience);
  Verdict final_verdict() const;

  const Settings settings_;
  Duration now_{};
  Attempts attempts_;
  std::map<uint64_t, Series> series_;
  bool has_folder_ = true;

  ClusterView view_;
  Duration viewed_at_{};
  uint64_t view_number_ = 0, fresh_from_ = 1;  ///< numbers of tasks
  bool is_silent_ = false, has_recovered_ = false;
  std::set<std::string> machines_;         ///< all that have ever been seen
  std::map<uint64_t, Holding> confirmed_;  ///< by run: the highest step that has been seen or told

  uint64_t own_run_ = 0, submitted_at_ = 0;
  bool was_halted_ = false;  ///< the own run has failed, or somebody has stopped it
  bool is_cramped_ = false;  ///< its kept steps have left the nodes no room for another save
  std::map<uint64_t, ClientsRun> clients_runs_;
  std::optional<Duration> lacks_state_since_, lacks_machines_since_;
  std::set<uint64_t> replaced_, forgotten_;
  std::map<std::optional<uint64_t>, int> fallbacks_;  ///< how many there have been, by their step
  std::string setback_, trouble_, failed_fallback_;

  std::map<std::string, Duration> signalled_at_;  ///< by machine
  bool has_notice_ = false, is_cut_ = false;
  std::optional<Ending> ending_;
  std::optional<Duration> last_archived_;
  Duration longest_write_{}, longest_check_{}, reading_of_kept_{};
  Coverage settled_;
  std::optional<Verdict> verdict_;
};

}  // namespace halo::job
