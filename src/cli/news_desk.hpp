// Keeps a bulletin up to date from a cluster, the folder of a local run or an archive.
#pragma once

#include <stop_token>

#include "access/cluster_connection.hpp"
#include "web/bulletin.hpp"

namespace halo::cli {

/// Asks a cluster for no more than `halo watch` does, and a status every two seconds. It goes on through
/// failures, restarts and new runs, and returns soon after `stop` is requested.
void gather_news(const ClusterOptions& source, web::Bulletin& bulletin, const std::stop_token& stop);

}  // namespace halo::cli
