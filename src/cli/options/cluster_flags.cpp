#include "cli/options/cluster_flags.hpp"

namespace halo::cli {

void add_options(CLI::App& command, ClusterOptions& options, bool positional) {
  command
      .add_option(positional ? "cluster,--cluster" : "--cluster", options.cluster,
                  "The cluster file, or the folder of a run on this machine")
      ->envname("HALO_CLUSTER")
      ->type_name("PATH")
      ->required();
  command.add_option("--via", options.via, "Try this node before those in the cluster file")
      ->type_name("HOST:PORT")
      ->allow_extra_args(false);
  add_number(command, "--timeout", options.timeout_s,
             "Give up when nobody has answered, or the cluster has only waited, for this many seconds "
             "(default: 60 without an answer, or never while watching)",
             1, 1000000);
}

void add_options(CLI::App& command, SourceOptions& options) {
  add_options(command, options.place, /*positional=*/true);
  command.get_option("--cluster")
      ->description("The folder of a run, an archive, or a running cluster's file");
  add_number(command, "--run", options.run, "Which of a cluster's runs (default: the latest)", 1);
}

}  // namespace halo::cli
