#include "cli/job/job_clients.hpp"

#include <fmt/format.h>

#include <thread>

#include "cli/job/allocation.hpp"
#include "cli/job/job_folder.hpp"
#include "cli/local/folder_lock.hpp"

namespace halo::cli {
namespace {

using namespace std::chrono_literals;

constexpr Duration archive_check_interval = 250ms;
constexpr Duration wait_worth_telling = 5s;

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

void await_archives_of_job(const ClusterOptions& cluster, Connection& connection, uint64_t run) {
  const Clock::time_point began = Clock::now();
  for (bool has_told = false; const auto folder = living_job_of(cluster);) {
    const auto status = connection.ask<ClusterStatus>(&Client::status);
    const job::Coverage settled = read_coverage(folder->settled_list()).value_or(job::Coverage());
    const auto lacking = std::ranges::find_if(status.runs(), [&](const RunStatus& one) {
      return (run == 0 || one.run() == run) && one.phase() != RUN_ACTIVE && one.has_saved_step() &&
             !job::covers(settled, {one.run(), one.definition().has_job_origin(), one.saved_step()});
    });
    if (lacking == status.runs().end()) return;
    const std::string why = fmt::format("the job has yet to archive run {}", lacking->run());
    if (cluster.timeout_s && Clock::now() - began > cluster.patience()) throw std::runtime_error(why);
    if (Clock::now() - began > wait_worth_telling && !std::exchange(has_told, true))
      fmt::print(stderr, "Waiting: {}\n", why);
    std::this_thread::sleep_for(archive_check_interval);
  }
}

}  // namespace halo::cli
