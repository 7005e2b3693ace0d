// The machines that a job may use, and for how long: those of a Slurm job, or hosts that mpirun reaches.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "batch/inquiry.hpp"

namespace halo::batch {

/// An environment variable. An empty one counts as unset.
std::optional<std::string> variable(const char* name);

class Allocation {
 public:
  /// With no `hosts`, the Slurm job that this process is in. Throws BadInput.
  explicit Allocation(std::vector<std::string> hosts);

  const std::vector<std::string>& machines() const { return machines_; }
  /// By machine, the host at which the others reach it. That is its name, unless a name cannot be looked up:
  /// Slurm's names may be mere labels. Throws BadInput if no host can be.
  std::map<std::string, std::string> hosts() const;
  /// "job-ID-RESTARTS" under Slurm, and otherwise "job".
  std::string name() const;
  /// What that was before each time that Slurm requeued the job.
  std::vector<std::string> earlier_names() const;

  /// Lists the machines in a job's folder, for the next two.
  void write_hosts(const std::filesystem::path& folder) const;
  /// The words that run `task` once on each machine. The launcher passes SIGUSR1 on to the tasks.
  /// With `is_brief`, it does not wait long for a machine once another has finished.
  std::vector<std::string> on_each_machine(const std::filesystem::path& folder,
                                           const std::vector<std::string>& task, bool is_brief) const;
  /// For such a task: the name that its launcher has for this machine, or else the host's own.
  static std::string own_machine(const std::filesystem::path& folder);
  /// For such a task. Slurm may take a job's lost first machine out of it, and leave the rest running with no
  /// process to archive them. If it has, this has it requeue the job, or else cancel it.
  static void requeue_if_first_machine_is_lost(const std::filesystem::path& folder);

  /// Whether the time limit leaves only what the last save and its archive need, which is at least
  /// `needed`, or the job is preempted. Slurm is asked now and then. This never waits for it.
  bool is_time_to_end(Duration needed);
  /// What Slurm has last said may be out of date.
  void ask_again() { is_answer_doubted_ = true; }
  /// Whether Slurm has said that the job is in the grace time before its preemption.
  bool is_preempted() const { return is_preempted_; }
  /// If so, this calls `before_waiting`, and returns once Slurm ends the job. Slurm requeues a preempted job
  /// only then: one that exits in its grace time counts as finished, and its run would never go on.
  void await_preemption(const std::function<void()>& before_waiting);

 private:
  /// A part of a heterogeneous Slurm job, or all of any other.
  struct Component {
    int number = 0;
    size_t machines = 0;
    std::vector<std::string> excluded;  ///< not among the hosts, or in an earlier component too
  };

  /// False, and changes nothing, unless the Slurm job has every host that was named.
  bool find_machines_in_slurm();
  std::vector<std::string> srun_options(const Component& component, bool is_brief) const;
  bool is_end_near(Duration needed) const;
  void take_reply_if_any();
  void ask_for_time_limit();
  void take_time_limit(const Inquiry::Reply& reply);

  std::vector<std::string> machines_;
  std::vector<Component> components_;
  const int heterogeneous_size_ = std::stoi(variable("SLURM_HET_SIZE").value_or("0"));
  bool has_oom_option_ = false;
  std::string slurm_job_;  ///< empty under mpirun
  /// The Slurm job whose time limit binds this one, even under mpirun.
  const std::optional<std::string> timed_job_ = variable("SLURM_JOB_ID");
  std::optional<Inquiry> inquiry_;
  Clock::time_point asked_at_, next_question_;
  std::optional<Clock::time_point> ends_at_;
  Duration time_limit_{};
  bool is_answer_doubted_ = false, is_preempted_ = false;
  int failures_ = 0;  ///< in a row
};

}  // namespace halo::batch
