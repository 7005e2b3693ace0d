// A cluster on this machine that is given one run, and follows that to its end.
#pragma once

#include "cli/commands/commands.hpp"
#include "cli/connection.hpp"
#include "cli/local/folder_lock.hpp"
#include "cli/local/local_cluster.hpp"
#include "cli/local/printed_lines.hpp"

namespace halo::cli {

class LocalRun {
 public:
  LocalRun(const RunFolder& folder, const FolderLock& lock, LocalResources resources, bool json,
           bool with_earlier_lines = false);

  RunStatus submit(Submission submission);
  RunStatus resume(uint64_t steps, uint64_t past_ending = 0);
  /// Prints the run's events until it ends. The first SIGINT or SIGTERM saves and stops it.
  void follow(const RunStatus& run, uint64_t from_event);

  Connection& connection() { return connection_; }

 private:
  void save_for_lost_reader();
  void show_printed();
  void keep_showing_printed();
  void interrupt();
  void request_stop();

  const FolderLock& lock_;
  EventPrinter printer_;
  PrintedLines printed_;
  LocalCluster cluster_;
  Connection connection_;
  bool following_ = false;
  std::optional<Duration> interrupted_at_;
};

/// Adds --nodes, --threads and --memory-limit.
void add_resources(CLI::App& command, LocalResources& resources, const std::string& default_nodes);

}  // namespace halo::cli
