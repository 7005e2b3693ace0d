// Begins the tasks that a job wants, gives up those that hang, and repeats those that fail.
//
// One task of each kind runs at a time. In each round the policy says anew which tasks it wants, and the
// failures of all others are forgotten. So no timer outlives the step or the run that it was about.
#pragma once

#include <tuple>

#include "job/task.hpp"

namespace halo::job {

inline constexpr const char* hung_text = "the work on it has hung";

class Attempts {
 public:
  struct Failures {
    Task task;
    std::string text;
    Duration first{}, last{};
    std::optional<Duration> first_of_nodes;   ///< all since then were the nodes' fault
    std::optional<Duration> first_of_folder;  ///< none since then was
    int count = 0, hangs = 0;
    bool is_wanted = true;
  };

  /// A task on files is given up once it has made no progress for `longest_stall`, or twice that the next
  /// time.
  void begin_round(Duration now, Duration longest_stall);
  /// Returns false if the task has to pause after a failure.
  bool want(Task task, bool may_begin = true);
  /// Returns the tasks that have been begun in it.
  std::vector<Task> end_round();

  void note_progress(uint64_t number, Duration now);
  /// The task must be running.
  void finish(uint64_t number, const Outcome& outcome, Duration now);

  bool is_running(uint64_t number) const;
  const Task* running(Task::Kind kind) const;
  /// Whether some task on files is under way, and has never failed.
  bool has_hope() const;
  Duration began(uint64_t number) const;
  /// Any task with this number or a higher one will have been begun after this call.
  uint64_t next_number() const { return last_number_ + 1; }

  using Key = std::tuple<Task::Kind, uint64_t, uint64_t, std::optional<uint64_t>>;
  const std::map<Key, Failures>& failures() const { return failures_; }
  bool has_failed(const Task& task) const { return failures_.contains(key_of(task)); }
  /// Whether its last try has failed, through no fault of the nodes.
  bool is_refused(const Task& task) const;
  void forget_failures();
  /// A cluster that was silent could give no step, however sound.
  void excuse_nodes();

 private:
  struct Running {
    Task task;
    Duration began{}, progressed{};
  };

  static Key key_of(const Task& task) { return {task.kind, task.series, task.run, task.step}; }

  Duration now_{};
  uint64_t last_number_ = 0;
  std::map<uint64_t, Running> running_;  ///< by number
  std::map<Key, Failures> failures_;
  std::map<Task::Kind, Duration> last_failures_;
  std::vector<Task> begun_;
};

}  // namespace halo::job
