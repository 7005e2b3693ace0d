// What a client of a job's cluster heeds. It learns of the job from the folder of the cluster's file. For any
// other cluster, these do nothing.
#pragma once

#include "cli/connection.hpp"

namespace halo::cli {

/// Throws if the job is ending, and so would not archive further work.
void require_open_job(const ClusterOptions& cluster);

/// Comes before a command that deletes the last step of a run at rest, or goes on from it. Waits until the
/// job has archived that run, or with 0 every such run.
void await_archives_of_job(const ClusterOptions& cluster, Connection& connection, uint64_t run);

}  // namespace halo::cli
