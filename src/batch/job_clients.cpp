#include "batch/job_clients.hpp"

#include "batch/allocation.hpp"
#include "batch/job_folder.hpp"
#include "host/folder_lock.hpp"

namespace halo::batch {
namespace {

std::optional<JobFolder> living_job_of(const ClusterOptions& cluster) {
  std::error_code unknown;
  const JobFolder job{std::filesystem::canonical(cluster.cluster, unknown).parent_path()};
  const bool lives =
      !unknown && std::filesystem::exists(job.addresses_file(), unknown) && FolderLock::is_held(job.path);
  return lives ? std::optional(job) : std::nullopt;
}

}  // namespace

void require_open_job(const ClusterOptions& cluster) {
  if (const auto job = living_job_of(cluster); job && std::filesystem::exists(job->ending_mark()))
    throw std::runtime_error("the job that has this cluster is ending, and takes no more work");
}

void heed_archives_of_job(const ClusterOptions& cluster, ClusterConnection& connection) {
  connection.client().amend_requests([cluster](wire::Request& request) {
    const std::optional<JobFolder> folder = living_job_of(cluster);
    if (!folder) return;
    if (request.has_resume() || request.has_submit()) require_open_job(cluster);  // It may have had to wait.
    wire::Request::Archived& archived = *request.mutable_archived();
    for (const auto& [series, step] : read_coverage(folder->settled_list()).value_or(job::Coverage())) {
      if (series == job::own_series) archived.set_of_chain(step);
      if (series != job::own_series) (*archived.mutable_by_run())[series] = step;
    }
  });
}

}  // namespace halo::batch
