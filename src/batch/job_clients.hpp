// What a client of a job's cluster heeds. It learns of the job from the folder of the cluster's file. For any
// other cluster, these do nothing.
#pragma once

#include "access/cluster_connection.hpp"

namespace halo::batch {

/// Throws if the job is ending, and so would not archive further work.
void require_open_job(const ClusterOptions& cluster);

/// Comes before a command that deletes the last step of a run at rest, or goes on from it. The coordinator
/// then holds that back until the job has archived the step. A client could not: the run may end at any
/// moment.
void heed_archives_of_job(const ClusterOptions& cluster, ClusterConnection& connection);

}  // namespace halo::batch
