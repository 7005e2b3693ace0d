// A cluster of `halo node` processes on this machine, on loopback, in a run's folder.
//
// It does for them what systemd or Slurm would: a node that dies is started again on its own folder and
// address. Recovering the run is the nodes' business, exactly as on many machines. No process outlives
// this object, nor this process if that is killed.
#pragma once

#include <deque>
#include <optional>

#include "access/run_folder.hpp"
#include "host/folder_lock.hpp"
#include "keeper/cluster_file.hpp"
#include "platform/loop.hpp"
#include "platform/real/child_process.hpp"
#include "platform/real/core_rotation.hpp"
#include "platform/real/reserved_port.hpp"
#include "report/event_printer.hpp"

namespace halo {

/// Zeros stand for an equal share of the machine.
struct LocalResources {
  size_t nodes = 0;
  size_t threads_per_node = 0;
  uint64_t memory_bytes_per_node = 0;
};

class LocalCluster {
 public:
  /// Starts the nodes. They carry on from whatever the folder holds, on any number of nodes.
  /// `lock` is the folder's. Once its path leads elsewhere, nothing more is done there.
  LocalCluster(RunFolder folder, const FolderLock& lock, LocalResources resources, EventPrinter& printer);
  ~LocalCluster();

  const ClusterFile& file() const { return file_; }

  /// Looks after the nodes for as long as the loop runs. Throws through it if one keeps failing.
  void supervise(Loop& loop);
  void note_progress(uint64_t step);
  void note_saved();

 private:
  struct Seat {
    ReservedPort port;
    std::optional<ChildProcess> process;
    int failures = 0;  ///< since the last saved step
  };

  /// The name by which a path in the folder is written.
  std::filesystem::path pinned(const std::filesystem::path& path) const;
  void found(const RunFolder& locked);
  void start(size_t node);
  void check(Loop& loop, size_t node);

  RunFolder folder_;
  const FolderLock& lock_;
  LocalResources resources_;
  EventPrinter& printer_;
  std::deque<Seat> seats_;
  std::optional<CoreRotation> rotation_;
  ClusterFile file_;
  uint64_t step_ = 0;
  std::chrono::steady_clock::time_point stepped_at_ = std::chrono::steady_clock::now();
  Duration stalled_for_{};
};

}  // namespace halo
