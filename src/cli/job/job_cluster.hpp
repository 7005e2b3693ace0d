// A cluster that lasts as long as one job: a `halo job-node` on each machine, started by srun or mpirun.
#pragma once

#include <optional>

#include "cli/job/allocation.hpp"
#include "cli/job/job_folder.hpp"
#include "cli/job/job_node.hpp"
#include "cli/local/folder_lock.hpp"
#include "platform/real/child_process.hpp"

namespace halo::cli {

struct JobClusterOptions {
  std::vector<std::string> hosts;
  std::string interface, scratch;
  uint16_t port = 7400;
  NodeResources resources;

  void add_to(CLI::App& command);
};

class JobCluster {
 public:
  /// Makes `folder`, and starts the nodes. Throws BadInput.
  JobCluster(JobFolder folder, const Allocation& allocation, const JobClusterOptions& options);
  /// Ends the nodes. Their data stays, unless `give_up_data` was called.
  ~JobCluster();

  const JobFolder& folder() const { return folder_; }
  const std::vector<Address>& addresses() const { return addresses_; }
  /// Where the nodes' data is, and how to make an archive of it after the job.
  const std::string& rescue_advice() const { return rescue_advice_; }

  /// False once the launcher has ended, and with it every node.
  bool has_nodes() { return !launcher_->ending(); }
  /// Throws unless so, with the launcher's last words.
  void require_nodes();
  /// Call it only when all that the nodes hold is archived.
  void give_up_data();

 private:
  JobFolder folder_;
  std::optional<FolderLock> lock_;
  std::filesystem::path scratch_;
  std::vector<Address> addresses_;
  std::string rescue_advice_;
  std::vector<std::filesystem::path> given_up_data_;  ///< on shared storage
  std::optional<ChildProcess> launcher_;
};

}  // namespace halo::cli
