// The machines that a job may use, and for how long: those of a Slurm job, or hosts that mpirun reaches.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "platform/loop.hpp"

namespace halo::cli {

using Clock = std::chrono::steady_clock;

/// An environment variable. An empty one counts as unset.
std::optional<std::string> variable(const char* name);

/// What the command writes to standard output, whatever its exit code. It is looked up in $PATH.
std::vector<std::string> lines_from(const std::vector<std::string>& command);

class Allocation {
 public:
  /// With no `hosts`, the Slurm job that this process is in. Throws BadInput.
  explicit Allocation(std::vector<std::string> hosts);

  const std::vector<std::string>& machines() const { return machines_; }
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

  /// Whether the time limit leaves only what the last save and its archive need, given the longest that an
  /// archive has taken. Slurm is asked now and then, since a limit can be changed.
  bool is_time_to_end(Duration longest_archive);

 private:
  void ask_for_time_limit();

  std::vector<std::string> machines_;
  std::string slurm_job_;  ///< empty under mpirun
  std::optional<Clock::time_point> asked_at_, ends_at_;
  Duration time_limit_{};
};

}  // namespace halo::cli
