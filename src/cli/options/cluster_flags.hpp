// The options that name a cluster, or a run that is stored somewhere.
#pragma once

#include "access/opened_run.hpp"
#include "cli/commands/commands.hpp"

namespace halo::cli {

/// With `positional`, the cluster may also be named without --cluster.
void add_options(CLI::App& command, ClusterOptions& options, bool positional = false);
/// The path is the command's first argument, and may also be given as --cluster.
void add_options(CLI::App& command, SourceOptions& options);

}  // namespace halo::cli
