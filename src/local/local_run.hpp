// A cluster on this machine that is given one run, and follows that to its end.
#pragma once

#include "access/cluster_connection.hpp"
#include "host/folder_lock.hpp"
#include "local/local_cluster.hpp"
#include "local/printed_lines.hpp"

namespace halo {

class LocalRun {
 public:
  LocalRun(const RunFolder& folder, const FolderLock& lock, LocalResources resources, bool json,
           bool with_earlier_lines = false);

  RunStatus submit(Submission submission);
  RunStatus resume(uint64_t steps, uint64_t past_ending = 0);
  /// Prints the run's events until it ends. The first SIGINT or SIGTERM saves and stops it.
  void follow(const RunStatus& run, uint64_t from_event);

  ClusterConnection& connection() { return connection_; }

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
  ClusterConnection connection_;
  bool following_ = false;
  std::optional<Duration> interrupted_at_;
};

}  // namespace halo
