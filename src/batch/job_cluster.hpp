// A cluster that lasts as long as one job: a `halo job-node` on each machine, started by srun or mpirun.
#pragma once

#include <fstream>
#include <optional>

#include "batch/allocation.hpp"
#include "batch/interruption.hpp"
#include "batch/job_folder.hpp"
#include "batch/job_node.hpp"
#include "host/folder_lock.hpp"
#include "platform/real/child_process.hpp"

namespace halo::batch {

struct JobClusterOptions {
  std::vector<std::string> hosts;
  std::string interface, scratch;
  uint16_t port = 7400;
  bool allows_memory = false;
  NodeResources resources;
};

class JobCluster {
 public:
  /// Makes `folder`, and starts the nodes. Throws BadInput.
  JobCluster(JobFolder folder, const Allocation& allocation, const JobClusterOptions& options);
  /// Ends the nodes. Their data stays, unless `give_up_data` has returned.
  ~JobCluster();

  const JobFolder& folder() const { return folder_; }
  const std::vector<Address>& addresses() const { return addresses_; }
  /// Where the nodes' data is, and how to make an archive of it after the job.
  const std::string& rescue_advice() const { return rescue_advice_; }

  /// False once the launcher has ended, and with it every node.
  bool has_nodes() { return !launcher_->ending(); }
  /// Throws unless so, with the launcher's last words.
  void require_nodes();
  /// By machine, the signals of which tasks have told since the last call.
  std::map<std::string, Interruption> new_signals();
  /// Ends the nodes, and lets their data be deleted if `archived` covers all that they then hold. Otherwise
  /// it throws. It waits for the word of the `present` machines, and only briefly for others.
  void give_up_data(const job::Coverage& archived, const std::set<std::string>& present);

 private:
  /// Signals the tasks until `is_done` or the launcher has ended, for `patience` at most.
  void urge_tasks(Duration patience, const std::function<bool()>& is_done);

  JobFolder folder_;
  std::optional<FolderLock> lock_;
  std::filesystem::path scratch_;
  std::vector<Address> addresses_;
  std::string rescue_advice_;
  std::vector<std::filesystem::path> given_up_data_;  ///< on shared storage
  std::vector<JobFolder> given_up_spares_;
  std::optional<ChildProcess> launcher_;
  std::ifstream launchers_output_;
  std::string unfinished_line_;
};

}  // namespace halo::batch
