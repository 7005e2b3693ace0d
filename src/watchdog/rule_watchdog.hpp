// Ends a call into the model that has crashed, does not return, or is taking all the memory.
//
// A thread cannot safely be taken out of foreign code. So the threads in the model are stopped where they
// are, the node is given a moment to tell the coordinator, and the process is replaced by a new one, which
// repeats the message. That needs no supervisor, and gives back whatever the model had taken.
//
// A node that is lost in `setup` may be in no epoch, and tells nobody. Its next process refuses that
// run's model without loading it, and is then like any node that cannot load a model. The same goes
// for the threads and the destructors of the latest model. Those of an earlier one only cost a restart.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "agents/model_call.hpp"
#include "agents/model_life.hpp"
#include "cluster/node/node.hpp"
#include "watchdog/call_trace.hpp"

namespace halo {

/// There is one in a process, and it must last as long as that.
class RuleWatchdog {
 public:
  /// Make it before any other thread, on the one that will run the loop.
  RuleWatchdog(const std::filesystem::path& data_folder, const NodeOptions& node);

  /// Watches `work` in a command that is no node. It then starts nothing again: it writes the message, and
  /// exits with 1.
  static void guard_command(const NodeOptions& limits, const ModelWork& work);

  /// What the last process on this folder died of, if the model was running then.
  const std::optional<Death>& last_death() const { return last_death_; }

  /// Starts to watch. `dying` is called on the watchdog's thread.
  void start(std::function<void(const Death&)> dying);
  /// See NodeOptions::model_work.
  void note(const ModelWork& work);
  /// A LoadWatcher. Call it on the thread that loads.
  void note_load(const ModelLoad& load);
  /// See NodeOptions::unwanted_load. If that load lasts, the node starts again, and blames no model.
  void note_unwanted_load(uint64_t run) { unwanted_run_ = run; }
  /// A ModelLoader, for the load that has been noted.
  ModelPtr load(ByteView plugin, const Settings& settings) const;
  /// The process is about to end for a reason of its own, which the next must not take for a kill.
  void note_end();
  /// Starts the process again, under its id, and blames no model.
  [[noreturn]] void restart() const;

 private:
  /// A call that has been seen at each look since the figures here were taken.
  struct Sighting {
    ThreadCalls::Progress progress;
    Duration cpu_time{};
    uint64_t resident_bytes = 0;
    Duration waited{};
  };

  struct Load {
    clockid_t cpu_clock = 0;
    Sighting call;
    LoadNumber before = 0;  ///< it stays the latest during a trial
    Duration overstay{}, asleep{};
  };

  explicit RuleWatchdog(const NodeOptions& limits);

  [[noreturn]] void watch();
  void watch_load(Duration interval);
  void watch_teardown(Duration interval);
  /// What is wrong with the call, if anything.
  std::optional<std::string> judge(const Sighting& call, Duration cpu_time, uint64_t resident_bytes) const;
  std::optional<std::string> excess_of(const Sighting& call, Duration cpu_time, uint64_t resident_bytes,
                                       Duration rule_timeout) const;
  /// The mutex must be held. `what` begins with the part of the model, as in "setup crashed".
  [[noreturn]] void end_model(bool is_latest, const std::string& what);
  [[noreturn]] void end_process(const ThreadCalls* culprit, Death::Cause cause, const std::string& what);

  void end_if_command(const std::string& reason) const;

  const uint64_t memory_limit_bytes_;
  bool is_in_command_ = false;
  int signal_at_parents_death_ = 0;
  CallTrace trace_;
  std::optional<Death> last_death_;
  Death failed_load_;   ///< the latest that made this node start again; its run is 0 if none has
  KillsInSetup kills_;  ///< of the processes before this one
  std::function<void(const Death&)> dying_;
  std::map<const ThreadCalls*, Sighting> sightings_;
  ModelTeardown::Progress teardown_;
  Duration teardown_waited_{};
  std::atomic<uint64_t> unwanted_run_ = 0;

  std::mutex mutex_;
  ModelWork work_;
  ModelLoad latest_load_;
  std::optional<Load> load_;  ///< while that lasts
};

}  // namespace halo
