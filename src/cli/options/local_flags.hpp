// The options that size a cluster on this machine.
#pragma once

#include "cli/commands/commands.hpp"
#include "local/local_cluster.hpp"

namespace halo::cli {

/// Adds --nodes, --threads and --memory-limit.
void add_resources(CLI::App& command, LocalResources& resources, const std::string& default_nodes);

}  // namespace halo::cli
