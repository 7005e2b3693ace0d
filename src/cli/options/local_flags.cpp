#include "cli/options/local_flags.hpp"

namespace halo::cli {

void add_resources(CLI::App& command, LocalResources& resources, const std::string& default_nodes) {
  constexpr uint64_t most_local_nodes = 4096;
  add_number(command, "--nodes", resources.nodes,
             "How many node processes to start (default: " + default_nodes + ")", 1, most_local_nodes);
  add_number(command, "--threads", resources.threads_per_node,
             "For each node (default: its share of the cores)", 1, most_threads);
  add_bytes(command, "--memory-limit", resources.memory_bytes_per_node,
            "For each node, such as 3GiB (default: its share of the memory)");
}

}  // namespace halo::cli
